package gateway

import (
	"cmp"
	"net/http"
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

// maxPrefixBytes exceeds the length of every repository name.
const maxPrefixBytes = 256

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
	switch requested := c.query.Get("prefix"); {
	case len(requested) > maxPrefixBytes:
		return status.Errorf(status.Invalid, "prefix has %d bytes: expected at most %d", len(requested), maxPrefixBytes)
	case strings.HasPrefix(requested, prefix):
		prefix = requested
	case !strings.HasPrefix(prefix, requested):
		return status.Errorf(status.Invalid, "prefix %q is the start of a full name, so it must start with %q", requested, prefix)
	}
	cursor := c.query.Get("cursor")
	afterName, isKnownVersion := strings.CutPrefix(cursor, api.CursorPrefix)
	if cursor != "" && (!isKnownVersion || api.ValidateName(afterName) != nil) {
		return status.Errorf(status.Invalid, "cursor %.220q is not a next_cursor of this endpoint", cursor)
	}
	allowsIncomplete, flagErr := c.parseFlag("allow_incomplete")
	if err := cmp.Or(flagErr, s.checkLabelFilter(c.query["label"])); err != nil {
		return err
	}
	listed, err := s.backend.List(c.ctx, shardapi.ListRequest{
		Token: c.claims.ID, Prefix: prefix, AfterName: afterName, Limit: limit + 1, Labels: c.query["label"], AllowsIncomplete: allowsIncomplete,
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

func (s *Server) checkLabelFilter(labels []string) error {
	if len(labels) > api.MaxLabelCount {
		return status.Errorf(status.Invalid, "the parameter label occurs %d times: expected at most %d", len(labels), api.MaxLabelCount)
	}
	for _, label := range labels {
		_, _, err := api.ParseLabel(label)
		if err := cmp.Or(markInvalid(err), s.checkClusterVersion3("a label")); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) getNamespaceUsage(c *call) error {
	if err := s.checkClusterVersion3("the usage of a namespace"); err != nil {
		return err
	}
	usage, err := s.backend.GetUsage(c.ctx, c.subject, c.claims.ID)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, api.NamespaceUsage{
		Namespace:        c.subject,
		DiskBytes:        usage.Live.DiskBytes + usage.Restorable.DiskBytes + usage.DeletedAncestors.DiskBytes,
		Live:             api.Usage(usage.Live),
		Restorable:       api.Usage(usage.Restorable),
		DeletedAncestors: api.Usage(usage.DeletedAncestors),
	})
}

// deleteNamespace deletes one page of repositories, so that a request has a bounded duration.
func (s *Server) deleteNamespace(c *call) error {
	isForced, forceErr := c.parseFlag("force")
	purges, purgeErr := c.parseFlag("purge")
	if err := cmp.Or(forceErr, purgeErr); err != nil {
		return err
	}
	deletion, err := recordOnce(s, c, c.subject, func() (api.NamespaceDeletion, error) {
		records, skippedCount, err := s.listDeletable(c, isForced)
		if err != nil {
			return api.NamespaceDeletion{}, err
		}
		deletedCount, err := s.deleteRecords(c, records[:min(len(records), api.MaxPageSize)], purges)
		// A refusal must mean that nothing was applied, so partial progress is a success.
		if err != nil && deletedCount == 0 {
			return api.NamespaceDeletion{}, err
		}
		return api.NamespaceDeletion{DeletedCount: deletedCount, SkippedCount: skippedCount, HasMore: err != nil || len(records) > api.MaxPageSize}, nil
	})
	if err != nil && deletion.DeletedCount == 0 {
		return err
	}
	return c.sendJSON(http.StatusOK, deletion)
}

// listDeletable returns more than a page of the namespace's repositories, or all. Unless isForced it skips
// the protected ones, but not those that a repository token has protected, which could then escape deletion.
func (s *Server) listDeletable(c *call, isForced bool) (records []*model.Repository, skippedCount int, err error) {
	request := shardapi.ListRequest{Token: c.claims.ID, Prefix: c.subject + "/", Limit: api.MaxPageSize + 1}
	for {
		listed, err := s.backend.List(c.ctx, request)
		if err != nil {
			return nil, 0, err
		}
		for _, record := range listed.Repositories {
			request.AfterName = record.Name
			if record.IsProtected() && !record.IsSelfProtected && !isForced {
				skippedCount++
			} else {
				records = append(records, record)
			}
		}
		if len(listed.Repositories) < request.Limit || len(records) > api.MaxPageSize {
			return records, skippedCount, nil
		}
	}
}

// deleteRecords returns the number of deletions and one of the errors, an unknown outcome first.
func (s *Server) deleteRecords(c *call, records []*model.Repository, purges bool) (deletedCount int, failure error) {
	deleteRepository := s.backend.Delete
	if purges {
		deleteRepository = s.backend.Purge
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(namespaceDeletionConcurrency)
	for _, record := range records {
		group.Go(func() error {
			target := c.claims.NewTarget(record.Name)
			target.ID = record.State.ID
			err := deleteRepository(c.ctx, target, nil)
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
