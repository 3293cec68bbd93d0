package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const namespaceDeletionConcurrency = 64

func (s *Server) listRepositories(c *call) error {
	limit, err := api.ParseLimit(c.query.Get("limit"))
	if err != nil {
		return markInvalid(err)
	}
	// Without a namespace, a namespace token lists its own and the admin token lists all.
	var prefix string
	if namespace := cmp.Or(c.query.Get("namespace"), c.claims.Subject); namespace != "" {
		if err := cmp.Or(markInvalid(api.ValidateNamespace(namespace)), c.claims.Authorize(auth.List, namespace)); err != nil {
			return err
		}
		prefix = namespace + "/"
	}
	cursor := c.query.Get("cursor")
	afterName, isKnownVersion := strings.CutPrefix(cursor, api.CursorPrefix)
	if cursor != "" && (!isKnownVersion || api.ValidateName(afterName) != nil) {
		return status.Errorf(status.Invalid, "cursor %.220q is not a next_cursor of this endpoint", cursor)
	}
	allowsIncomplete, err := strconv.ParseBool(cmp.Or(c.query.Get("allow_incomplete"), "false"))
	if err != nil {
		return status.Errorf(status.Invalid, "allow_incomplete is %.40q, expected true or false", c.query.Get("allow_incomplete"))
	}
	listed, err := s.backend.List(c.ctx, shardapi.ListRequest{
		Token: c.claims.ID, Prefix: prefix, AfterName: afterName, Limit: limit + 1, AllowsIncomplete: allowsIncomplete,
	})
	if err != nil {
		return err
	}
	records, page := listed.Repositories, api.RepositoryList{Repos: []api.Repository{}, Incomplete: len(listed.UnavailableShards) > 0}
	for _, shard := range listed.UnavailableShards {
		page.UnavailableShards = append(page.UnavailableShards, uint32(shard))
	}
	if len(records) > limit {
		records = records[:limit]
		page.NextCursor = api.NullString(api.CursorPrefix + records[limit-1].Name)
	}
	for _, record := range records {
		page.Repos = append(page.Repos, s.describeRepository(c, record))
	}
	return c.sendJSON(http.StatusOK, page)
}

// deleteNamespace deletes one page of repositories, so that a request has a bounded duration.
func (s *Server) deleteNamespace(c *call) error {
	deletion, err := recordOnce(s, c, c.subject, func() (api.NamespaceDeletion, error) {
		listed, err := s.backend.List(c.ctx, shardapi.ListRequest{Token: c.claims.ID, Prefix: c.subject + "/", Limit: api.MaxPageSize + 1})
		if err != nil {
			return api.NamespaceDeletion{}, err
		}
		records := listed.Repositories
		deletedCount, err := s.deleteRecords(c, records[:min(len(records), api.MaxPageSize)])
		// A refusal must mean that nothing was applied, so partial progress is a success.
		if err != nil && deletedCount == 0 {
			return api.NamespaceDeletion{}, err
		}
		return api.NamespaceDeletion{DeletedCount: deletedCount, HasMore: err != nil || len(records) > api.MaxPageSize}, nil
	})
	if err != nil && deletion.DeletedCount == 0 {
		return err
	}
	return c.sendJSON(http.StatusOK, deletion)
}

// deleteRecords returns the number of deletions and one of the errors, an unknown outcome first.
func (s *Server) deleteRecords(c *call, records []*model.Repository) (deletedCount int, failure error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(namespaceDeletionConcurrency)
	for _, record := range records {
		group.Go(func() error {
			target := c.claims.NewTarget(record.Name)
			target.ID = record.State.ID
			err := s.backend.Delete(c.ctx, target, nil)
			mutex.Lock()
			defer mutex.Unlock()
			if code := status.GetCode(err); err == nil {
				deletedCount++
			} else if code == status.OutcomeUnknown || code != status.NotFound && failure == nil {
				failure = err
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are collected in failure.
	return deletedCount, failure
}
