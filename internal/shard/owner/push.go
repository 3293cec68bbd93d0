package owner

import (
	"cmp"
	"context"
	"slices"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

func (l leader) commitPush(ctx context.Context, call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
	request := &call.Request
	if err := l.checkPushGracePeriod(&request.Target); err != nil {
		return nil, err
	}
	var repository *model.Repository
	admit := func(c *catalog.Catalog) (err error) {
		if repository, err = findTarget(c, &request.Target); err != nil {
			return err
		}
		if err := l.checkPushAllowed(repository, diskspace.MinForWrites); err != nil {
			return err
		}
		return cmp.Or(c.CheckAttemptStart(call.Attempt), l.checkIdempotencyLimit(c, &request.Target, request.Idempotency))
	}
	if err := l.checkWrite(ctx, admit); err != nil {
		return nil, err
	}
	if err := l.checkLineage(ctx, repository); err != nil {
		return nil, err
	}
	l.service.requests.recordRequest(&request.Target)
	write := &queuedWrite{call: call}
	response, err := l.submitPush(ctx, repository, write)
	if err == nil {
		l.recordLandedSources(ctx, repository.State.ID, call, response)
	}
	return l.finishPush(ctx, write, response, err)
}

// submitPush waits for the batch that decides write.call.
func (l leader) submitPush(ctx context.Context, repository *model.Repository, write *queuedWrite) (*shardapi.WriteResponse, error) {
	call, request := write.call, &write.call.Request
	write.mutation = actorapi.Mutation{
		Updates: request.Updates, Atomic: request.Atomic, FromShallow: request.FromShallow, Pack: request.Pack,
		AdmittedObjects: request.AdmittedObjects, RequiresNoRefs: request.RequiresNoRefs, Landing: request.Landing,
	}
	write.mutation.Pusher = &model.Pusher{Token: request.Target.TokenID, Label: request.Target.TokenLabel}
	defer write.recordStages(ctx, time.Now())
	if request.Landing.SharesParent() {
		parent, err := l.pinParentVersion(ctx, repository)
		if err != nil {
			return nil, err
		}
		write.mutation.Parent = parent
	}
	if call.Upload != 0 {
		return l.publishUpload(repository.State.ID, write)
	}
	key := getAccountKey(repository)
	if err := limiter.Get().AdmitRequest(ctx, key, limiter.RequestCost+limiter.EstimateMessageCost(request.Msgsize())); err != nil {
		return nil, err
	}
	if len(request.Pack) <= model.MaxInlinePackBytes {
		defer limiter.Get().BeginPush(key).End()
		return l.shard.writes.submit(repository.State.ID, write, l.shard.runBatch)
	}
	permit, err := l.service.rowBytes.Acquire(ctx, scheduler.Request{Key: new(repository.GetActorState()).GetKey(), Size: int64(len(request.Pack))})
	if err != nil {
		return nil, err
	}
	defer permit.ReleaseWithin(rowBytesQuantum)()
	return l.shard.writes.submit(repository.State.ID, write, l.shard.runBatch)
}

// recordStages reports a finished write. The stage "write" also covers its wait for earlier batches.
func (w *queuedWrite) recordStages(ctx context.Context, start time.Time) {
	for _, span := range w.spans {
		timeline.AddStage(ctx, span)
	}
	timeline.RecordStage(ctx, "write", start)
}

func (l leader) checkPushAllowed(repository *model.Repository, minFreeBytes int64) error {
	if err := catalog.CheckWritable(repository); err != nil {
		return err
	}
	return l.service.config.Disk.CheckOwnerSpace(minFreeBytes)
}

// runBatch gives every write of batch a response or an error.
func (s *shard) runBatch(id model.RepoID, batch []*queuedWrite) {
	l, err := s.getLeader()
	if err == nil {
		batchTimeline := &timeline.Timeline{Context: l.ctx}
		l.ctx = batchTimeline
		err = l.logRejection(batch, l.commitBatch(id, batch))
		spans := batchTimeline.ListStages()
		for _, write := range batch {
			write.spans = spans
		}
	}
	for _, write := range batch {
		if err != nil && !write.isAnswered {
			write.response, write.err = nil, err
		}
	}
}

// commitBatch has the actor decide batch and commits the resulting effect. Any error except
// OutcomeUnknown means that no write was applied.
func (l leader) commitBatch(id model.RepoID, batch []*queuedWrite) error {
	repository, err := l.replica.GetLiveRepository(id)
	if err != nil {
		return status.Errorf(status.Unavailable, "%v", err) // A later leader may have restored it, so the push needs a confirmed read.
	}
	if repository, err = l.creditEarlierCopies(repository, batch); err != nil {
		return err
	}
	request := &actorapi.PrepareRequest{Repo: l.getCurrentState(repository), SizeBytes: repository.SizeBytes, ClusterVersion: l.service.config.Directory.GetClusterVersion()}
	request.KeepsLineage, request.Time = l.isFlatteningRefused(repository), l.getEarliestTime()
	return l.decideBatch(repository, request, l.dropCopies(repository, batch))
}

// decideBatch is commitBatch for writes that are no copies. request lacks their mutations.
func (l leader) decideBatch(repository *model.Repository, request *actorapi.PrepareRequest, batch []*queuedWrite) error {
	id := repository.State.ID
	if len(batch) == 0 {
		return nil
	}
	request.Mutations = make([]actorapi.Mutation, len(batch))
	for i, write := range batch {
		request.Mutations[i] = write.mutation
	}
	prepared, err := callActor(l.ctx, l, id, actorapi.Prepare, request)
	if err != nil {
		return err
	}
	if prepared.Backlogged {
		l.startDueCompactions(id, prepared)
		return &status.Error{Code: status.Unavailable, Message: "the repository's compaction is behind its pushes", Leader: uint64(l.service.config.Network.Self())}
	}
	if err := l.checkQuota(repository, batch, prepared); err != nil {
		return err // The write queue then decides the writes of a larger batch one by one.
	}
	if remaining := dropAcceptedCopies(batch, prepared); len(remaining) < len(batch) {
		return l.decideBatch(repository, request, remaining)
	}
	command, err := l.newCommitCommand(&request.Repo, batch, prepared)
	if err != nil {
		return err
	}
	l.addPushConditions(command, repository, batch)
	failpoint.WaitIfHeld(failpoint.Prepared)
	var index uint64
	if len(prepared.Effect) == 0 {
		if index, err = l.confirmRejections(command.Commit); err == nil {
			err = l.logPushSteps(command)
		}
	} else if index, err = l.commitEffect(command, batch, prepared); err == nil {
		l.service.recentPushes.addBatch(request, prepared)
		l.updateHistory(id, prepared.Event)
	}
	for _, write := range batch {
		write.response.Index = index
	}
	return err
}

// addPushConditions has the catalog check the tokens and the quota of batch again when it applies command.
func (l leader) addPushConditions(command *catalog.Command, repository *model.Repository, batch []*queuedWrite) {
	for _, write := range batch {
		if write.call != nil {
			command.Commit.ExpectedMaxBytes = &repository.MaxBytes
			l.requireToken(command, &write.call.Request.Target)
		} else if write.requester != nil {
			l.requireToken(command, &write.requester.Target)
		}
	}
}

// newCommitCommand builds the log entry of a prepared batch and the response of each write.
func (l leader) newCommitCommand(state *model.RepoState, batch []*queuedWrite, prepared *actorapi.PrepareResponse) (*catalog.Command, error) {
	commit := &catalog.Commit{
		Repo: state.ID, ExpectedSeq: state.Seq,
		ExpectedDefaultBranch: state.DefaultBranch, ExpectedDenyForcePush: state.DenyForcePush, ExpectedLanding: state.Landing,
		Effect: catalog.Effect{Change: prepared.Change, Data: prepared.Effect}, Event: prepared.Event,
	}
	for _, index := range prepared.RowMutations {
		commit.Effect.Rows = append(commit.Effect.Rows, catalog.RowBytes{Data: batch[index].getPack()})
	}
	command := &catalog.Command{Commit: commit}
	for i, write := range batch {
		result := &prepared.Results[i]
		write.response = new(shardapi.WriteResponse)
		isApplied := result.UnpackError == "" && len(result.Rejections) == 0
		if !isApplied || result.Landings != nil {
			var err error
			if write.response.Result, err = result.MarshalMsg(nil); err != nil {
				return nil, err
			}
			isApplied = isApplied || slices.Contains(result.Rejections, "")
		}
		if write.stage != nil {
			commit.Stages = append(commit.Stages, write.stage.id.Index)
		}
		if write.requester != nil && write.requester.Nonce != 0 && prepared.Change.Collection != nil {
			commit.CollectionResult = &catalog.CollectionResult{Nonce: write.requester.Nonce, ObjectCount: write.removed.RemovedObjectCount, Bytes: write.removed.RemovedBytes}
			command.Audit = write.requester.Target.Audit
		}
		if isApplied && write.call != nil {
			request := &write.call.Request
			command.Attempts = append(command.Attempts, write.call.Attempt)
			push := catalog.Push{Result: write.response.Result, Idempotency: l.chargeIdempotency(&request.Target, request.Idempotency), IdempotencyRecord: request.IdempotencyRecord}
			if request.Landing != nil && request.Idempotency != nil {
				push.IdempotencyRecord = push.Result // The gateway could not know the new tip.
			}
			commit.Pushes = append(commit.Pushes, push)
		}
		l.addPushSteps(command, write, result)
	}
	return command, nil
}

// confirmRejections verifies that the state on which a whole batch was rejected is current.
func (l leader) confirmRejections(commit *catalog.Commit) (index uint64, err error) {
	err = l.viewConfirmedCatalog(l.ctx, func(c *catalog.Catalog) error {
		index = c.GetAppliedIndex()
		return c.CheckCommit(commit)
	})
	return index, err
}

func (l leader) commitEffect(command *catalog.Command, batch []*queuedWrite, prepared *actorapi.PrepareResponse) (uint64, error) {
	commit := command.Commit
	if len(commit.Stages) > 0 {
		l.shard.membershipMutex.RLock()
		defer l.shard.membershipMutex.RUnlock()
		membership := l.group.GetStatus()
		for _, write := range batch {
			if write.stage != nil && !write.stage.hasQuorum(membership) {
				return 0, status.Errorf(status.Unavailable, "the replicas of shard %d changed while a pack was copied to them", l.shard.id)
			}
		}
	}
	start := time.Now()
	outcome, err := l.propose(command)
	timeline.RecordStage(l.ctx, "replicate", start)
	l.forwardNewEvents()
	if err != nil {
		return 0, err
	}
	if prepared.Refs != nil {
		l.service.refs.Set(commit.Repo, cachedRefs{seq: commit.ExpectedSeq + 1, list: prepared.Refs})
	}
	l.startDueCompactions(commit.Repo, prepared)
	return outcome.Index, nil
}
