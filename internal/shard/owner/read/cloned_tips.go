package read

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/actorapi"
)

// A Git client leaves out of a push only what is behind an advertised commit that it has, and a shallow clone has
// no other than the one that it cloned. So the catalog records those commits. Losing one costs a larger upload. See journal/design/landing.md.

// listClonedTips returns the recorded commits that repository still has.
func (l Leader) listClonedTips(ctx context.Context, repository *model.Repository) (tips []object.ID, err error) {
	if !repository.HasClonedTips {
		return nil, nil
	}
	var stored catalog.ClonedTips
	err = l.ViewCatalog(ctx, func(c *catalog.Catalog) error {
		stored = c.GetClonedTips(repository)
		return nil
	})
	for hash := range slices.Chunk(stored.Hashes, repository.State.Format.Size()) {
		tips = append(tips, object.NewID(hash))
	}
	if err != nil || stored.CollectedSeq >= repository.State.Collected.End {
		return tips, err
	}
	request := &actorapi.ListRefsRequest{Repo: repository.GetActorState(), Candidates: tips}
	if len(tips) > 0 {
		remaining, err := kernel.CallActor(ctx, l.Leader, repository.State.ID, actorapi.ListRefs, request)
		if err != nil {
			return nil, err
		}
		tips = remaining.Haves
	}
	l.proposeClonedTips(&repository.State, tips)
	return tips, nil
}

// addClonedHaves adds the cloned tips of repository to list. It does not modify the old slice.
func (l Leader) addClonedHaves(ctx context.Context, repository *model.Repository, list *model.RefList) error {
	tips, err := l.listClonedTips(ctx, repository)
	tips = slices.DeleteFunc(tips, func(tip object.ID) bool { return slices.Contains(list.Haves, tip) })
	list.Haves = append(slices.Clip(list.Haves), tips...)
	return err
}

// recordClonedTips writes only for the first clone of a commit.
func (l Leader) recordClonedTips(ctx context.Context, repository *model.Repository, tips []object.ID) {
	recorded, err := l.listClonedTips(ctx, repository)
	if err == nil && slices.ContainsFunc(tips, func(tip object.ID) bool { return !slices.Contains(recorded, tip) }) {
		l.proposeClonedTips(&repository.State, tips)
	}
}

// RecordLandedSources treats the commits of a large landing like cloned ones, unless the branch has moved to them.
// An agent that does not pull has no other advertised commit than its base, so it would send them again with each
// later landing, whose pack would be stored whole. See journal/bugs/repeated-landing-uploads.md.
func (l Leader) RecordLandedSources(ctx context.Context, id model.RepoID, call *shardapi.PushCall, response *shardapi.WriteResponse) {
	isLarge := call.Upload != 0 || len(call.Request.Pack) > model.MaxInlinePackBytes
	if !isLarge || call.Request.Landing != nil || len(response.Result) == 0 {
		return
	}
	var result model.PushResult
	_, decodeErr := result.UnmarshalMsg(response.Result)
	repository, err := l.Replica.GetLiveRepository(id)
	if decodeErr != nil || err != nil {
		return
	}
	request := &actorapi.ListRefsRequest{Repo: repository.GetActorState()}
	for _, landing := range result.Landings {
		if source := call.Request.Updates[landing.UpdateIndex].New; landing.New != landing.Old && landing.New != source {
			request.Candidates = append(request.Candidates, source)
		}
	}
	if len(request.Candidates) == 0 {
		return
	}
	// A replay may not have stored its source.
	if stored, err := kernel.CallActor(ctx, l.Leader, id, actorapi.ListRefs, request); err == nil && len(stored.Haves) > 0 {
		l.recordClonedTips(ctx, repository, stored.Haves)
	}
}

// proposeClonedTips does not wait, so that a read never depends on a disk. Equal concurrent proposals share one log entry.
func (l Leader) proposeClonedTips(state *model.RepoState, tips []object.ID) {
	added := &catalog.ClonedTips{Repo: state.ID, CollectedSeq: state.Collected.End}
	for _, tip := range tips {
		added.Hashes = append(added.Hashes, tip.Bytes()...)
	}
	config := l.Config
	if config.Disk.CheckOwnerSpace(diskspace.MinForWrites) == nil {
		l.service.tipProposals.DoChan(string(state.ID[:])+string(added.Hashes), func() (any, error) {
			return l.Propose(&catalog.Command{AddClonedTips: added})
		})
	}
}
