package actor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// Consecutive landings on one branch are merged in memory and stored as one pack. That pack is validated like a pushed
// one, and stored only if every landing in it is accepted. A series rejects nothing: addPush decides
// the landing at which it ends. See journal/design/landing-series.md.

// minSeriesLength is the number of consecutive landings from which a series saves time.
const minSeriesLength = 3

// countSeriesLandings returns the number of leading mutations that are a Git client's only landing, on one branch.
func countSeriesLandings(mutations []actorapi.Mutation) int {
	for index := range mutations {
		m := &mutations[index]
		if len(m.Updates) != 1 || !protocol.IsLanding(m.Updates[0]) || m.Updates[0].Name != mutations[0].Updates[0].Name ||
			m.Landing != nil || len(m.PendingPack) > 0 || len(m.AdmittedObjects) > 0 || len(m.Pack) > model.MaxInlinePackBytes {
			return index
		}
	}
	return len(mutations)
}

// addLandingSeries accepts any number of leading mutations, and returns their results.
func (d *effectBuilder) addLandingSeries(ctx context.Context, mutations []actorapi.Mutation) ([]model.PushResult, error) {
	mutations = mutations[:countSeriesLandings(mutations)]
	if len(mutations) < minSeriesLength || d.hasDiscardedSeries || d.state.Adoptions != 0 || d.landedBytes > maxBatchLandedBytes {
		return nil, nil
	}
	d.store = d.store.WithLookupCache()
	branch := protocol.ResolveLandingBranch(mutations[0].Updates[0], "")
	ref, exists := d.refs.Find(branch)
	if !exists {
		return nil, nil
	}
	tip, err := d.store.Locate(ref.ID)
	if err != nil {
		return nil, err
	}
	history, err := d.histories.advanceHistory(d.store, revwalk.NewWalker(d.store, revwalk.NewContextMonitor(ctx)), branch, tip)
	if err != nil {
		return nil, err
	}
	series := merge.NewSeries(ctx, d.store, history, tip, model.MaxInlinePackBytes)
	defer series.Release()
	var pushes []*push
	for index := range mutations {
		p := &push{effectBuilder: d, mutation: &mutations[index], store: d.store}
		err := p.joinSeries(ctx, series, tip, index == 0)
		if _, isRefusal := errors.AsType[*merge.Refusal](err); isRefusal || errors.Is(err, merge.ErrSeriesEnded) || errors.Is(err, merge.ErrPackTooLarge) {
			break
		} else if err != nil {
			return nil, err
		}
		pushes = append(pushes, p)
	}
	if len(pushes) == 0 {
		return nil, nil
	}
	saved := *d
	results, err := d.acceptSeries(ctx, series, pushes)
	if results == nil {
		*d = saved
		d.hasDiscardedSeries = true // Otherwise each later landing could repeat that work.
	}
	return results, err
}

// joinSeries adds the landing of p to series, which has started at tip, and sets the new id of its update.
func (p *push) joinSeries(ctx context.Context, series *merge.Series, tip odb.Location, isFirst bool) error {
	p.resolveLandings()
	if p.checkCommands(); p.isRejected() {
		return merge.ErrSeriesEnded
	}
	work, err := p.indexSmallPack(ctx, p.mutation.Pack)
	if err != nil {
		return err
	}
	if work.UnpackError != "" {
		return merge.ErrSeriesEnded
	}
	if work.Pack != nil {
		defer p.store.EvictNewestPack()
	}
	update := &p.mutation.Updates[0]
	if reason, err := p.checkTarget(ctx, &model.Ref{Name: update.Name, ID: update.New}, object.ID{}); reason != "" || err != nil {
		return cmp.Or(err, merge.ErrSeriesEnded)
	}
	source, err := p.store.Locate(update.New)
	if err != nil {
		return err
	}
	if isFirst { // No other source can descend from its tip.
		if isFastForward, err := p.isFastForward(ctx, merge.NewWorkspace(ctx, p.store), tip, source); isFastForward || err != nil {
			return cmp.Or(err, merge.ErrSeriesEnded)
		}
	}
	if p.mutation.Landing.Strategy == model.StrategyRebase {
		update.New, err = series.Rebase(p.store, source, time.UnixMilli(p.effectBuilder.effect.Time))
	} else {
		signature, message := p.describeMergeCommit(update.Name, source)
		update.New, err = series.LandByMerge(p.store, source, signature, message)
	}
	return err
}

// acceptSeries adds the pack of series, and applies the rules of an update to each of pushes. If it
// returns no results, the caller restores d.
func (d *effectBuilder) acceptSeries(ctx context.Context, series *merge.Series, pushes []*push) (results []model.PushResult, err error) {
	data := series.Finish()
	if err := d.store.GetAccount().Charge(landedPackCopyCount * int64(len(data))); err != nil {
		return nil, err
	}
	index, extended, err := ingest.IndexUncachedPack(ctx, d.store, data)
	if errors.Is(err, pack.ErrInvalid) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	series.CacheTrees(extended)
	d.store.EvictBases(extended.GetNewestIndex(), true)
	d.addPack(&layer.Pack{Data: data, Index: index}, d.nextOrdinal)
	d.store, d.nextOrdinal, d.landedBytes = extended, d.nextOrdinal+1, d.landedBytes+len(data)
	tip := pushes[0].landings[0].Old
	for _, p := range pushes {
		update, changeCount := &p.mutation.Updates[0], len(d.effect.Changes)
		p.store, update.Old, p.landings[0].Old, tip = d.store, tip, tip, update.New
		result, err := p.decideTargets(ctx, &pendingPack{})
		if err == nil {
			err = d.attributeChanges(ctx, changeCount, p.mutation.Pusher)
		}
		if err != nil || !isFullyAccepted(result) {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}
