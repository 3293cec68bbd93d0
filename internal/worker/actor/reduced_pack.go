package actor

import (
	"context"
	"io"
	"runtime"

	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/worker/actorapi"
)

// reduceSourcePack tries request.Merge on the current tip, and stages the trees and blobs that its
// new commits need of work.Pack. Prepare repeats the merge and stores that pack instead of work.Pack,
// so that no object of the source's history becomes readable. See journal/design/landing.md.
func (h *Host) reduceSourcePack(ctx context.Context, request *actorapi.StageRequest, work *pendingPack) error {
	d, _, err := h.beginBatch(ctx, &request.Repo, request.ClusterVersion)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(d)
	defer d.histories.release()
	p := push{effectBuilder: d, mutation: request.Merge, store: d.store}
	p.resolveLandings()
	p.checkCommands()
	if _, err := p.addPackToStore(ctx, work); err != nil {
		return err
	}
	return p.computeLandings(ctx, func(ctx context.Context, workspace *merge.Workspace) (err error) {
		selection := repack.Selection{FirstPack: len(d.store.ListPacks())}
		if restriction := d.store.GetRestriction(); restriction != nil {
			selection.RestrictedPackCount = restriction.PackCount
		}
		selection.Copies, err = workspace.SelectNeededObjects(d.store)
		work.IsReduced = err == nil && workspace.HasCommits()
		if err != nil || selection.Copies.Len() == 0 {
			return err
		}
		work.ReducedPack, err = h.writeMergedPack(ctx, request, 0, func(data, index io.Writer) error {
			return repack.Rewrite(ctx, p.store, &selection, computeMergeLimits(request, 0), data, index)
		})
		return err
	})
}

// checkReducedPack refuses a landing whose reduced pack would publish an object that the commits of
// workspace lack, because the branch has changed that file or directory since the pack was reduced.
func (p *push) checkReducedPack(workspace *merge.Workspace) error {
	stored := p.effectBuilder.store
	packIndex := len(stored.ListPacks())
	if p.reducedStore == nil || len(p.reducedStore.ListPacks()) == packIndex {
		return nil
	}
	needed, err := workspace.SelectNeededObjects(stored)
	if err != nil {
		return err
	}
	index := p.reducedStore.ListPacks()[packIndex].Index
	for position := range index.Len() {
		if !needed.Contains(odb.Location{Pack: packIndex, Position: position}) && !stored.HasUnrestrictedCopy(index.GetHash(position)) {
			return &merge.Refusal{Reason: protocol.UnreducedPackReason, IsLimit: true}
		}
	}
	return nil
}
