package gateway

import (
	"cmp"
	"crypto/sha256"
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
	if namespace := cmp.Or(c.query.Get("namespace"), c.Claims.Subject); namespace != "" {
		if err := cmp.Or(markInvalid(api.ValidateNamespace(namespace)), c.Claims.Authorize(auth.List, namespace)); err != nil {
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
	listed, err := s.listShards(c, shardapi.ListRequest{
		Token: c.Claims.ID, TokenFamily: c.Claims.Family, Prefix: prefix, AfterName: afterName, Limit: limit + 1, Labels: c.query["label"], AllowsIncomplete: allowsIncomplete,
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
		if _, _, err := api.ParseLabel(label); err != nil {
			return markInvalid(err)
		}
	}
	return nil
}

func (s *Server) getNamespaceUsage(c *call) error {
	usage, err := s.readUsage(c, false)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, api.NamespaceUsage{
		Namespace:        c.Subject,
		DiskBytes:        usage.Live.DiskBytes + usage.Restorable.DiskBytes + usage.DeletedAncestors.DiskBytes,
		Live:             api.Usage(usage.Live),
		Restorable:       api.Usage(usage.Restorable),
		DeletedAncestors: api.Usage(usage.DeletedAncestors),
	})
}

// deleteNamespace deletes one page of repositories by name, or more than that by a job in each shard. Either has a bounded duration.
func (s *Server) deleteNamespace(c *call) error {
	isForced, forceErr := c.parseFlag("force")
	purges, purgeErr := c.parseFlag("purge")
	if err := cmp.Or(forceErr, purgeErr); err != nil {
		return err
	}
	idempotency := c.getIdempotency()
	deletion, err := recordOnce(s, c, c.Subject, idempotency, func() (api.NamespaceDeletion, error) {
		plan, err := recordOnce(s, c, c.Subject, deriveIdempotency(idempotency, "plan"), func() (deletionPlan, error) { return s.planFirstDeletion(c, isForced, purges) })
		if err != nil {
			return api.NamespaceDeletion{}, err
		}
		isEarlierPlan := c.isReplay
		c.isReplay = false // A recorded plan may be unfinished.
		deletion, err := s.executeDeletion(c, plan, shardapi.ChangeCall{Idempotency: idempotency, Purges: purges, SkipsProtected: !isForced})
		if err == nil && isEarlierPlan && !deletion.HasMore { // plan lacks the repositories that were created since an earlier attempt.
			remaining, listErr := s.planDeletion(c, isForced)
			deletion.HasMore = listErr != nil || len(remaining.Repositories) > 0
			if purges && !deletion.HasMore {
				usage, usageErr := s.readUsage(c, false)
				deletion.HasMore = usageErr != nil || usage.Restorable.RepoCount > 0
			}
		}
		return deletion, err
	})
	switch {
	case err == nil:
		return c.sendJSON(http.StatusOK, deletion)
	case deletion.DeletedCount > 0:
		return status.Errorf(status.OutcomeUnknown, "%d repositories were deleted, but the result was not recorded; repeat the request: %v", deletion.DeletedCount, err)
	}
	return err
}

// deriveIdempotency returns the key of one step of a request, or nil if request is nil.
func deriveIdempotency(request *model.Idempotency, step string) *model.Idempotency {
	if request == nil {
		return nil
	}
	key := sha256.Sum256([]byte(string(request.Key[:]) + step))
	return &model.Idempotency{Key: [16]byte(key[:]), Fingerprint: request.Fingerprint, ExpectedID: request.ExpectedID}
}

// deletionPlan lists what a namespace deletion may delete. It is recorded before the first deletion,
// so no copy of the request deletes a repository that was created later.
type deletionPlan struct {
	Repositories map[string]model.RepoID `json:"repositories"`
	SkippedCount int                     `json:"skipped_count"`
	HasMore      bool                    `json:"has_more"`
	// Positions, from cluster version 5, replaces the other fields if there is more than a page, or a restore window to end.
	Positions []shardapi.ShardPosition `json:"positions,omitempty"`
	// JobKey is random. An Idempotency-Key is unique only in the shard that records the plan, and only while it does.
	JobKey [16]byte `json:"job_key,omitzero"`
}

func (s *Server) planFirstDeletion(c *call, isForced, purges bool) (deletionPlan, error) {
	plan, err := s.planDeletion(c, isForced)
	endsRestoreWindows := purges && s.config.Directory.GetClusterVersion() >= model.ClusterVersion6
	if err != nil || !plan.HasMore && !endsRestoreWindows {
		return plan, err
	}
	// This follows the listing, so a repository that is deleted meanwhile is in plan or in usage.
	usage, err := s.readUsage(c, true)
	if !plan.HasMore && usage.Restorable.RepoCount == 0 {
		return plan, err
	}
	return deletionPlan{Positions: usage.Positions, JobKey: model.NewTokenID(model.SystemShard)}, err
}

// runDeletionJobs fails only if it knows of no deletion. A shard that has failed may have deleted some.
func (s *Server) runDeletionJobs(c *call, plan deletionPlan, template shardapi.ChangeCall) (api.NamespaceDeletion, error) {
	if err := s.admitBroadcastRead(c, len(plan.Positions)); err != nil { // The owners charge the deletions.
		return api.NamespaceDeletion{}, err
	}
	job := &shardapi.DeletionCall{
		Key: plan.JobKey, Namespace: c.Subject, Positions: plan.Positions,
		Target: c.addAuditRecord(c.Claims.NewTarget(c.Subject + "/")), Purges: template.Purges, SkipsProtected: template.SkipsProtected,
	}
	result, err := s.backend.DeleteNamespace(c.ctx, job)
	if err != nil && result.DeletedCount == 0 {
		return api.NamespaceDeletion{}, status.Errorf(status.OutcomeUnknown, "some repositories may have been deleted; repeat the request: %v", err)
	}
	return api.NamespaceDeletion{DeletedCount: result.DeletedCount, SkippedCount: result.SkippedCount, HasMore: result.HasMore || err != nil}, nil
}

func (s *Server) planDeletion(c *call, isForced bool) (deletionPlan, error) {
	plan := deletionPlan{Repositories: map[string]model.RepoID{}}
	request := shardapi.ListRequest{Token: c.Claims.ID, Prefix: c.Subject + "/", Limit: api.MaxPageSize + 1}
	for {
		listed, err := s.listShards(c, request)
		if err != nil {
			return plan, err
		}
		for _, record := range listed.Repositories {
			request.AfterName = record.Name
			switch {
			case record.SurvivesNamespaceDeletion() && !isForced:
				plan.SkippedCount++
			case len(plan.Repositories) == api.MaxPageSize:
				plan.HasMore = true
			default:
				plan.Repositories[record.Name] = record.State.ID
			}
		}
		if len(listed.Repositories) < request.Limit || plan.HasMore {
			return plan, nil
		}
	}
}

// executeDeletion fails only if it deleted nothing, with an unknown outcome in preference to a refusal.
// Each deletion has its own idempotency key, so copies of the request count it alike, and none undoes a restore.
func (s *Server) executeDeletion(c *call, plan deletionPlan, template shardapi.ChangeCall) (api.NamespaceDeletion, error) {
	if len(plan.Positions) > 0 {
		return s.runDeletionJobs(c, plan, template)
	}
	deletion := api.NamespaceDeletion{SkippedCount: plan.SkippedCount}
	var failure error
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(namespaceDeletionConcurrency)
	for name, id := range plan.Repositories {
		group.Go(func() error {
			change := template
			change.Target, change.Idempotency = c.addAuditRecord(c.Claims.NewTarget(name)), deriveIdempotency(template.Idempotency, id.String())
			change.Target.ID = id
			err := s.backend.DeleteWithOptions(c.ctx, change)
			mutex.Lock()
			defer mutex.Unlock()
			switch code := status.GetCode(err); {
			case err == nil:
				deletion.DeletedCount++
			case code == status.Forbidden:
				deletion.SkippedCount++
			case code == status.OutcomeUnknown || code != status.NotFound && failure == nil:
				failure = err
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are collected in failure.
	deletion.HasMore = plan.HasMore || failure != nil
	if deletion.DeletedCount == 0 {
		return deletion, failure
	}
	return deletion, nil
}
