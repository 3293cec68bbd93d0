package push

import (
	"context"
	"time"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/worker/actorapi"
)

// protectionSteps rounds the end of a protection up, so that the repeated answers of one step share an entry.
const protectionSteps = 24

// setLFSWrite adds the lfs.Write of the call to write, with the end of its protection by the latest time that the cluster's clock may have.
func (l Leader) setLFSWrite(write *QueuedWrite) error {
	now, err := l.ReadClock()
	step := max(l.Config.LFSProtection/protectionSteps, time.Second)
	write.Mutation.LFS = new(*write.Call.Request.LFS)
	write.Mutation.LFS.ProtectedUntil = uint32(time.UnixMilli(now.Latest).Add(l.Config.LFSProtection + step).Truncate(step).Unix())
	return err
}

// storeLFSSpool copies spool to the stage's extent 0. The gateway has verified it, and Prepare computes its index.
func (l Leader) storeLFSSpool(ctx context.Context, spool model.Extent, write *lfs.Write, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	extent := model.Extent{ID: request.Stage.NewExtentID(0)}
	_, extent.Size = write.NewPackReader(nil)
	if _, err := l.Config.Replicas.PullExtent(ctx, &replica.PullExtentCall{ID: extent.ID, Source: spool, Repo: request.Repo.ID}); err != nil {
		return nil, filestore.ConvertPullError("store the LFS object", err)
	}
	// No actor reads PendingPack. It only states that there is an extent to replicate.
	return &actorapi.StageResponse{PendingPack: []byte{0}, Extents: []model.Extent{extent}}, nil
}
