package gateway

import (
	"cmp"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

const bulkDeleteConcurrency = 64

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
	records, err := s.backend.List(c.ctx, c.claims.ID, prefix, afterName, limit+1)
	if err != nil {
		return err
	}
	page := api.RepositoryList{Repos: []api.Repository{}}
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
		records, err := s.backend.List(c.ctx, c.claims.ID, c.subject+"/", "", api.MaxPageSize+1)
		if err != nil {
			return api.NamespaceDeletion{}, err
		}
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
	group.SetLimit(bulkDeleteConcurrency)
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
