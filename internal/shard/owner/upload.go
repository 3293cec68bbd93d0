package owner

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// uploadClaimTimeout is how long a finished upload waits for the push that publishes it.
const uploadClaimTimeout = 15 * time.Second

// uploadSpool validates and replicates the pack that a gateway is spooling.
func (l leader) uploadSpool(ctx context.Context, call *shardapi.PushCall) (*shardapi.UploadResponse, error) {
	request := &call.Request
	repository, err := l.readRepository(ctx, new(request.Target.AsAuxiliary()))
	if err != nil {
		return nil, err
	}
	if err := l.checkPushAllowed(repository, diskspace.MinForExtents); err != nil {
		return nil, err
	}
	s, err := l.openStage(repository.State.ID)
	if err != nil {
		return nil, err
	}
	response, err := s.buildAndReplicate(ctx, request.Spool, func() (*actorapi.StageResponse, error) {
		stageRequest := s.newRequest(repository)
		stageRequest.AdmittedObjects = request.AdmittedObjects
		if stageRequest.Repo.Adoptions.Has(model.AdoptsFormat) {
			// If another format is adopted meanwhile, the actor rejects the updates before it opens the pack.
			stageRequest.Repo.Format = request.SpoolFormat
		}
		if request.Landing != nil && request.Landing.HidesReplacedCommits {
			stageRequest.Merge = &actorapi.Mutation{Updates: request.Updates, Landing: request.Landing}
		}
		return l.ingestSpool(ctx, *request.Spool, stageRequest)
	})
	if err != nil {
		s.release()
		return nil, err
	}
	if response.UnpackError != "" {
		s.release()
		return &shardapi.UploadResponse{UnpackError: response.UnpackError}, nil
	}
	failpoint.WaitIfHeld(failpoint.Synced)
	s.awaitingPush.Store(true)
	time.AfterFunc(uploadClaimTimeout, func() {
		if s.awaitingPush.CompareAndSwap(true, false) {
			s.release()
		}
	})
	return &shardapi.UploadResponse{Upload: s.nonce}, nil
}

// ingestSpool copies spool to the stage's extent 0 while a worker indexes it.
func (l leader) ingestSpool(ctx context.Context, spool model.Extent, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pulled := make(chan struct{})
	go func() {
		defer close(pulled)
		if _, err := l.service.config.Replicas.PullExtent(ctx, &replica.PullExtentCall{ID: request.Stage.NewExtentID(0), Source: spool, Repo: request.Repo.ID}); err != nil {
			cancel(err)
		}
	}()
	response, err := runOnWorker(ctx, l, request.Repo.ID, func() (*actorapi.StageResponse, error) {
		return worker.CallExclusive(ctx, l.service.config.Workers, request.Repo.ID, actorapi.Ingest, request)
	})
	if err == nil && response.UnpackError == "" {
		<-pulled
	}
	if ctx.Err() != nil {
		return nil, status.Errorf(status.Unavailable, "store the pack: %v", context.Cause(ctx))
	}
	return response, err
}

// publishUpload commits a write whose pack has been uploaded.
func (l leader) publishUpload(repo model.RepoID, write *queuedWrite) (response *shardapi.WriteResponse, err error) {
	if write.stage, err = l.claimUpload(write.call.Upload, repo); err != nil {
		return nil, err
	}
	defer write.stage.release()
	write.mutation.PendingPack = write.stage.pendingPack
	if response, err = l.shard.writes.submit(repo, write, l.shard.runBatch); err == nil {
		failpoint.WaitIfHeld(failpoint.Published)
	}
	return response, err
}

// claimUpload hands a finished upload to the one push that publishes it.
func (l leader) claimUpload(nonce uint64, repo model.RepoID) (*stage, error) {
	if value, found := l.shard.activeStages.Load(nonce); found {
		if s := value.(*stage); s.repo == repo && s.awaitingPush.CompareAndSwap(true, false) {
			return s, nil
		}
	}
	return nil, status.Errorf(status.Unavailable, "the owner no longer holds upload %x", nonce)
}
