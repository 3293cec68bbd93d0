package push

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// uploadSpool validates and replicates the pack that a gateway is spooling.
func (l Leader) uploadSpool(ctx context.Context, call *shardapi.PushCall) (*shardapi.UploadResponse, error) {
	request := &call.Request
	repository, err := l.ReadRepository(ctx, new(request.Target.AsAuxiliary()))
	if err != nil {
		return nil, err
	}
	if err := l.CheckPushAllowed(repository, diskspace.MinForExtents); err != nil {
		return nil, err
	}
	s, err := l.service.extents.Bind(l.Leader).OpenStage(repository.State.ID)
	if err != nil {
		return nil, err
	}
	response, err := s.BuildAndReplicate(ctx, request.Spool, func() (*actorapi.StageResponse, error) {
		stageRequest := s.NewRequest(repository)
		if request.LFS != nil {
			return l.storeLFSSpool(ctx, *request.Spool, request.LFS, stageRequest)
		}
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
		s.Release()
		return nil, err
	}
	if response.UnpackError != "" {
		s.Release()
		return &shardapi.UploadResponse{UnpackError: response.UnpackError}, nil
	}
	failpoint.WaitIfHeld(failpoint.Synced)
	return &shardapi.UploadResponse{Upload: s.AwaitClaim()}, nil
}

// ingestSpool copies spool to the stage's extent 0 while a worker indexes it.
func (l Leader) ingestSpool(ctx context.Context, spool model.Extent, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pulled := make(chan struct{})
	go func() {
		defer close(pulled)
		if _, err := l.Config.Replicas.PullExtent(ctx, &replica.PullExtentCall{ID: request.Stage.NewExtentID(0), Source: spool, Repo: request.Repo.ID}); err != nil {
			cancel(err)
		}
	}()
	response, err := kernel.RunOnWorker(ctx, l.Leader, request.Repo.ID, func() (*actorapi.StageResponse, error) {
		return worker.CallExclusive(ctx, l.Config.Workers, request.Repo.ID, actorapi.Ingest, request)
	})
	if err == nil && response.UnpackError == "" {
		<-pulled
	}
	if ctx.Err() != nil {
		return nil, filestore.ConvertPullError("store the pack", context.Cause(ctx))
	}
	return response, err
}

// publishUpload commits a write whose pack has been uploaded.
func (l Leader) publishUpload(repo model.RepoID, write *QueuedWrite) (response *shardapi.WriteResponse, err error) {
	if write.stage, err = l.service.extents.Bind(l.Leader).ClaimUpload(write.Call.Upload, repo); err != nil {
		return nil, err
	}
	defer write.stage.Release()
	if write.Mutation.LFS != nil {
		write.Mutation.LFSExtent = &write.stage.Extents[0]
	} else {
		write.Mutation.PendingPack = write.stage.PendingPack
	}
	if response, err = l.State.Writes.Submit(repo, write, l.State.RunBatch); err == nil {
		failpoint.WaitIfHeld(failpoint.Published)
	}
	return response, err
}
