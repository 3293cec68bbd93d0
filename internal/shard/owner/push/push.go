package push

import (
	"cmp"
	"context"
	"slices"
	"time"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

func (l Leader) CommitPush(ctx context.Context, call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
	request := &call.Request
	if err := l.checkPushGracePeriod(&request.Target); err != nil {
		return nil, err
	}
	if err := l.CheckTokenRepository(ctx, &request.Target); err != nil {
		return nil, err
	}
	var repository *model.Repository
	var allowanceIdempotency *model.Idempotency
	admit := func(c *catalog.Catalog) (err error) {
		if repository, err = kernel.FindTarget(c, &request.Target); err != nil {
			return err
		}
		if err := l.CheckPushAllowed(repository, chooseWatermark(request)); err != nil {
			return err
		}
		allowanceIdempotency, err = l.CheckPushIdempotencyLimit(c, request)
		return cmp.Or(c.CheckAttemptStart(call.Attempt), err)
	}
	if err := l.CheckWrite(ctx, admit); err != nil {
		return nil, err
	}
	if err := l.service.recovery.Bind(l.Leader).CheckLineage(ctx, repository); err != nil {
		return nil, err
	}
	l.RecordRequest(&request.Target)
	write := &QueuedWrite{Call: call, progress: l.Writes, allowanceIdempotency: allowanceIdempotency}
	releaseSearch, err := l.searchEarly(ctx, repository, write)
	defer releaseSearch()
	if err != nil {
		return nil, err
	}
	response, err := l.submitPush(ctx, repository, write)
	if err == nil && request.LFS == nil {
		l.recordRaceOutcome(request, response)
		l.service.read.Bind(l.Leader).RecordLandedSources(ctx, repository.State.ID, call, response)
	}
	return l.FinishPush(ctx, write, response, err)
}

// submitPush waits for the batch that decides write.call.
func (l Leader) submitPush(ctx context.Context, repository *model.Repository, write *QueuedWrite) (*shardapi.WriteResponse, error) {
	call, request := write.Call, &write.Call.Request
	write.Mutation = actorapi.Mutation{
		Updates: request.Updates, Atomic: request.Atomic, FromShallow: request.FromShallow, Pack: request.Pack,
		AdmittedObjects: request.AdmittedObjects, RequiresNoRefs: request.RequiresNoRefs, Landing: request.Landing,
		KeepsDefaultBranch: request.Target.HasPushRefs,
	}
	write.Mutation.Pusher = &model.Pusher{Token: request.Target.TokenID, Label: request.Target.TokenLabel}
	defer write.recordStages(ctx, time.Now())
	if request.Landing.SharesParent() {
		parent, err := l.service.fork.Bind(l.Leader).PinParentVersion(ctx, repository)
		if err != nil {
			return nil, err
		}
		write.Mutation.Parent = parent
	}
	if request.LFS != nil {
		if err := l.setLFSWrite(write); err != nil {
			return nil, err
		}
	}
	if call.Upload != 0 {
		return l.publishUpload(repository.State.ID, write)
	}
	key := kernel.GetAccountKey(repository)
	objectCount, _ := pack.ParseHeader(request.Pack) // The actor reports an invalid pack.
	allowance, err := limiter.Get().AdmitPush(ctx, key, request.Msgsize(), objectCount)
	if err != nil {
		return nil, err
	}
	defer allowance.End()
	if len(request.Pack) <= model.MaxInlinePackBytes && request.LFS == nil {
		defer limiter.Get().BeginPush(key).End()
		return l.State.submitSmallPush(repository.State.ID, write)
	}
	permit, err := l.service.rowBytes.Acquire(ctx, scheduler.Request{Key: new(repository.GetActorState()).GetKey(), Size: int64(len(request.Pack))})
	if err != nil {
		return nil, err
	}
	defer permit.ReleaseWithin(rowBytesQuantum)()
	return l.State.Writes.Submit(repository.State.ID, write, l.State.RunBatch)
}

// chooseWatermark returns the free space that request needs. The deletion of refs is a step in freeing a full disk.
func chooseWatermark(request *shardapi.PushRequest) int64 {
	if len(request.Pack) == 0 && request.Spool == nil && model.OnlyDeletesRefs(request.Updates) {
		return diskspace.MinForRefDeletions
	}
	return diskspace.MinForWrites
}

// recordStages reports a finished write. The stage "write" also covers its wait for earlier batches.
func (w *QueuedWrite) recordStages(ctx context.Context, start time.Time) {
	for _, span := range w.spans {
		timeline.AddStage(ctx, span)
	}
	timeline.RecordStage(ctx, "write", start)
}

// RunBatch gives every write of batch a response or an error.
func (s *shardState) RunBatch(id model.RepoID, batch []*QueuedWrite) {
	if batch[0].included != nil {
		s.runBatchPack(id, batch[0])
		return
	}
	_ = s.decideWrites(batch, func(l Leader) error { return l.logRejection(batch, l.CommitBatch(id, batch, nil)) })
}

// decideWrites runs commit, and returns its error after giving that to the writes of batch that have no answer of their own.
func (s *shardState) decideWrites(batch []*QueuedWrite, commit func(Leader) error) error {
	leader, err := s.GetLeader()
	if err == nil {
		l := Leader{leader, s.service, s}
		batchTimeline := &timeline.Timeline{Context: l.Context}
		l.Context = batchTimeline
		err = commit(l)
		spans := batchTimeline.ListStages()
		for _, write := range batch {
			write.spans = spans
		}
	}
	for _, write := range batch {
		if err != nil && !write.isAnswered {
			write.Response, write.Err = nil, err
		}
	}
	return err
}

// CommitBatch has the actor decide batch and commits the resulting effect. Any error except
// OutcomeUnknown means that no write was applied. batchPack, unless it is nil, replaces the packs of batch.
func (l Leader) CommitBatch(id model.RepoID, batch []*QueuedWrite, batchPack *extents.Stage) error {
	repository, err := l.Replica.GetLiveRepository(id)
	if err != nil {
		return status.Errorf(status.Unavailable, "%v", err) // A later leader may have restored it, so the push needs a confirmed read.
	}
	if repository, err = l.creditEarlierCopies(repository, batch); err != nil {
		return err
	}
	request := &actorapi.PrepareRequest{Repo: l.GetCurrentState(repository), SizeBytes: repository.SizeBytes, ClusterVersion: l.Config.Directory.GetClusterVersion()}
	now, err := l.ReadClock()
	if err != nil {
		return err
	}
	request.KeepsLineage, request.Time = l.service.gc.Bind(l.Leader).IsFlatteningRefused(repository), now.Earliest
	if request.ClusterVersion >= model.ClusterVersion6 {
		request.TimeError = now.Latest - now.Earliest
	}
	return l.decideBatch(repository, request, l.DropCopies(repository, batch), batchPack)
}

// decideBatch is CommitBatch for writes that are no copies. request lacks their mutations.
func (l Leader) decideBatch(repository *model.Repository, request *actorapi.PrepareRequest, batch []*QueuedWrite, batchPack *extents.Stage) error {
	id := repository.State.ID
	if len(batch) == 0 {
		return nil
	}
	request.Mutations = make([]actorapi.Mutation, len(batch))
	var stages []*extents.Stage
	if batchPack != nil {
		request.BatchPack, stages = batchPack.PendingPack, append(stages, batchPack)
	}
	for i, write := range batch {
		if request.Mutations[i] = write.Mutation; batchPack != nil {
			request.Mutations[i].Pack = nil
		} else if write.stage != nil {
			stages = append(stages, write.stage)
		}
	}
	prepared, err := kernel.CallActor(l.Context, l.Leader, id, actorapi.Prepare, request)
	if err != nil {
		return err
	}
	if prepared.Backlogged {
		l.service.gc.Bind(l.Leader).StartDueCompactions(id, prepared)
		return &status.Error{Code: status.Unavailable, Message: "the repository's compaction is behind its pushes", Leader: uint64(l.Config.Network.Self())}
	}
	if prepared.RefusesBatchPack {
		return errBatchPackRefused
	}
	if err := l.checkQuota(repository, batch, prepared); err != nil {
		return err // The write queue then decides the writes of a larger batch one by one.
	}
	if remaining := dropAcceptedCopies(batch, prepared); len(remaining) < len(batch) {
		return l.decideBatch(repository, request, remaining, batchPack)
	}
	command, err := l.newCommitCommand(&request.Repo, batch, prepared)
	if err != nil {
		return err
	}
	for _, staged := range stages {
		command.Commit.Stages = append(command.Commit.Stages, staged.ID.Index)
	}
	l.addPushConditions(command, repository, batch)
	l.Writes = listAppliedWrites(batch, command)
	failpoint.WaitIfHeld(failpoint.Prepared)
	var index uint64
	if len(prepared.Effect) == 0 {
		if index, err = l.confirmRejections(command.Commit); err == nil {
			err = l.logPushSteps(command)
		}
	} else if index, err = l.commitEffect(command, stages, prepared); err == nil {
		l.service.read.RecentPushes.AddBatch(request, prepared)
		l.updateHistory(id, prepared.Event)
	}
	for _, write := range batch {
		write.Response.Index = index
	}
	return err
}

// addPushConditions has the catalog check the tokens and the quota of batch again when it applies command.
func (l Leader) addPushConditions(command *catalog.Command, repository *model.Repository, batch []*QueuedWrite) {
	for _, write := range batch {
		if write.Call != nil {
			command.Commit.ExpectedMaxBytes = &repository.MaxBytes
			l.RequireToken(command, &write.Call.Request.Target)
		} else if write.requester != nil {
			l.RequireToken(command, &write.requester.Target)
		}
	}
}

// newCommitCommand builds the log entry of a prepared batch and the response of each write.
func (l Leader) newCommitCommand(state *model.RepoState, batch []*QueuedWrite, prepared *actorapi.PrepareResponse) (*catalog.Command, error) {
	commit := &catalog.Commit{
		Repo: state.ID, ExpectedSeq: state.Seq,
		ExpectedDefaultBranch: state.DefaultBranch, ExpectedDenyForcePush: state.DenyForcePush, ExpectedLanding: state.Landing, ExpectedLFSMode: state.LFSMode,
		Effect: catalog.Effect{Change: prepared.Change, Data: prepared.Effect}, Event: prepared.Event,
	}
	for _, index := range prepared.RowMutations {
		commit.Effect.Rows = append(commit.Effect.Rows, catalog.RowBytes{Data: batch[index].getPack()})
	}
	command := &catalog.Command{Commit: commit}
	for i, write := range batch {
		result := &prepared.Results[i]
		write.Response = new(shardapi.WriteResponse)
		isApplied := result.UnpackError == "" && len(result.Rejections) == 0
		if !isApplied || result.Landings != nil {
			var err error
			if write.Response.Result, err = result.MarshalMsg(nil); err != nil {
				return nil, err
			}
			isApplied = isApplied || slices.Contains(result.Rejections, "")
		}
		if write.requester != nil && write.requester.Nonce != 0 && prepared.Change.Collection != nil {
			commit.CollectionResult = &catalog.CollectionResult{Nonce: write.requester.Nonce, ObjectCount: write.removed.RemovedObjectCount, Bytes: write.removed.RemovedBytes}
			command.Audit = write.requester.Target.Audit
		}
		if isApplied && write.Call != nil {
			request := &write.Call.Request
			command.Attempts = append(command.Attempts, write.Call.Attempt)
			idempotency := cmp.Or(write.allowanceIdempotency, l.ChargeIdempotency(&request.Target, request.Idempotency))
			push := catalog.Push{Result: write.Response.Result, Idempotency: idempotency, IdempotencyRecord: request.IdempotencyRecord}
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
func (l Leader) confirmRejections(commit *catalog.Commit) (index uint64, err error) {
	err = l.ViewConfirmedCatalog(l.Context, func(c *catalog.Catalog) error {
		index = c.GetAppliedIndex()
		return c.CheckCommit(commit)
	})
	return index, err
}

func (l Leader) commitEffect(command *catalog.Command, stages []*extents.Stage, prepared *actorapi.PrepareResponse) (uint64, error) {
	commit := command.Commit
	if len(commit.Stages) > 0 {
		l.service.extents.Bind(l.Leader).State.MembershipMutex.RLock()
		defer l.service.extents.Bind(l.Leader).State.MembershipMutex.RUnlock()
		membership := l.Group.GetStatus()
		for _, staged := range stages {
			if !staged.HasQuorum(membership) {
				return 0, status.Errorf(status.Unavailable, "the replicas of shard %d changed while a pack was copied to them", l.ShardID)
			}
		}
	}
	start := time.Now()
	outcome, err := l.Propose(command)
	timeline.RecordStage(l.Context, "replicate", start)
	if err != nil {
		return 0, err
	}
	if prepared.Refs != nil {
		l.service.read.CacheRefs(commit.Repo, commit.ExpectedSeq+1, prepared.Refs)
	}
	l.service.gc.Bind(l.Leader).StartDueCompactions(commit.Repo, prepared)
	return outcome.Index, nil
}

// checkPushGracePeriod fails if the token of target expired more than model.PushGracePeriod ago.
func (l Leader) checkPushGracePeriod(target *shardapi.Target) error {
	deadline := target.TokenExpiresAt + model.PushGracePeriod.Milliseconds()
	if target.TokenExpiresAt == 0 || l.GetEarliestTime() <= deadline {
		return nil
	}
	return status.Errorf(status.Unauthenticated, "token %s expired more than %v before the end of the push", target.TokenID, model.PushGracePeriod)
}
