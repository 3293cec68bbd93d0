package actor

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// effectBuilder accumulates the accepted mutations of one batch. Each mutation is decided on
// store and refs, which include the ones before it.
type effectBuilder struct {
	host  *Host
	state *model.RepoState
	// base is the committed own layer.
	base           *layer.Layer
	clusterVersion model.ClusterVersion
	histories      branchHistories
	// mergesPacks is set if no pushed pack will be stored as it is.
	mergesPacks bool

	inherited    *inheritance
	store        *odb.Store
	refs         layer.Refs
	nextOrdinal  int64
	effect       layer.Effect
	change       model.Change
	commitDiffs  []actorapi.CommitDiff
	rowMutations []int
	landedBytes  int
	// hasDiscardedSeries is set once the pack of a series of landings has been refused.
	hasDiscardedSeries bool
}

func (h *Host) newEffectBuilder(state *model.RepoState, committed *version) *effectBuilder {
	d := &effectBuilder{
		host: h, state: state, base: committed.own,
		inherited: committed.inherited, store: committed.store, refs: committed.refs,
	}
	d.nextOrdinal = getNextOrdinal(d.base)
	d.effect = layer.Effect{ID: rand.Uint64() | 1, ParentID: state.EffectID, Time: time.Now().UnixMilli(), Totals: d.refs.GetTotals()}
	return d
}

// beginBatch returns the builder of the effect that follows state. The caller releases its histories.
func (h *Host) beginBatch(ctx context.Context, state *model.RepoState, clusterVersion model.ClusterVersion) (d *effectBuilder, committed *version, err error) {
	active, committed, err := h.getVersion(ctx, state)
	if err != nil {
		return nil, nil, err
	}
	d = h.newEffectBuilder(state, committed)
	d.store = committed.getStore(ctx)
	d.clusterVersion, d.histories = clusterVersion, branchHistories{actor: active, committedRefs: committed.refs}
	return d, committed, nil
}

func mayAddPack(mutation actorapi.Mutation) bool {
	return len(mutation.Pack) > 0 || len(mutation.PendingPack) > 0 || !model.OnlyDeletesRefs(mutation.Updates)
}

func getNextOrdinal(own *layer.Layer) int64 {
	if len(own.Packs) == 0 {
		return 0
	}
	return max(0, own.Packs[len(own.Packs)-1].Ordinal+1) // Ordinals below 0 belong to flattened ancestors.
}

// Prepare implements actorapi.Prepare. A mutation that the client got wrong is rejected
// alone. An error means that storage failed, and then nothing was decided.
func (h *Host) Prepare(ctx context.Context, request *actorapi.PrepareRequest) (*actorapi.PrepareResponse, error) {
	d, committed, err := h.beginBatch(ctx, &request.Repo, request.ClusterVersion)
	if err != nil {
		return nil, err
	}
	if request.Time != 0 {
		d.effect.Time, d.effect.TimeError = request.Time, request.TimeError
	}
	defer runtime.KeepAlive(d)
	defer d.histories.release()
	if err := h.checkSize(request.Repo.ID, committed, request.SizeBytes); err != nil {
		return nil, err
	}
	pendingPacks, err := d.addCompactions(ctx, request.Mutations)
	if err != nil {
		return nil, err
	}
	if d.isEmpty() && !request.KeepsLineage && housekeeping.HasExcessRefs(d.inherited.layers) {
		return &actorapi.PrepareResponse{Backlogged: true, NeedsMinorCompaction: true}, nil
	}
	if d.isEmpty() && housekeeping.IsBacklogged(d.base) && slices.ContainsFunc(request.Mutations, mayAddPack) {
		response := &actorapi.PrepareResponse{Backlogged: true}
		requestCompactions(response, d.base)
		return response, nil
	}
	if request.BatchPack != nil {
		if isAdded, err := d.addBatchPack(ctx, request); !isAdded {
			return &actorapi.PrepareResponse{RefusesBatchPack: true}, err
		}
	}
	response := &actorapi.PrepareResponse{Results: make([]model.PushResult, len(request.Mutations))}
	for index := 0; index < len(request.Mutations); index++ {
		landed, err := d.addLandingSeries(ctx, request.Mutations[index:])
		if err != nil {
			return nil, err
		}
		if index += copy(response.Results[index:], landed); index == len(request.Mutations) {
			break
		}
		changeCount := len(d.effect.Changes)
		d.adoptFormat(ctx, &request.Mutations[index])
		if mutation := &request.Mutations[index]; mutation.LFS != nil {
			response.Results[index], err = d.addLFSWrite(ctx, index, mutation)
		} else if mutation.Landing.SharesParent() {
			response.Results[index], err = d.addParentUpdate(ctx, mutation)
		} else {
			response.Results[index], err = d.addPush(ctx, index, mutation, pendingPacks[index])
		}
		if err != nil {
			return nil, err
		}
		if request.BatchPack != nil && !isFullyAccepted(response.Results[index]) {
			return &actorapi.PrepareResponse{RefusesBatchPack: true}, nil
		}
		if err := d.attributeChanges(ctx, changeCount, request.Mutations[index].Pusher); err != nil {
			return nil, err
		}
	}
	result := committed
	if !d.isEmpty() {
		d.recordGarbage()
		if result, err = d.buildVersion(ctx); err != nil {
			return nil, err
		}
		if err := h.setPrepared(request.Repo.ID, d.histories.actor, result); err != nil {
			return nil, err
		}
		response.Effect, response.Change, response.CommitDiffs = layer.Encode(&d.effect), d.change, d.commitDiffs
		response.RowMutations = d.rowMutations
		response.RefBytes = committed.inherited.measureAddedRefs(committed.refs)
		response.AddedRefBytes = result.inherited.measureAddedRefs(result.refs) - response.RefBytes
		response.Event = d.encodeFeedEvent()
		requestCompactions(response, result.own)
	}
	hasCollected := request.Repo.Collected.End > 0 || d.change.Collection != nil
	if result.refs.Len() <= actorapi.MaxCachedRefs {
		response.Refs = result.listRefs(d.state.DefaultBranch, hasCollected)
	} else if len(request.Mutations) > 1 { // Otherwise all of these writers would ask for the list at once.
		response.Refs = result.listRuns(d.state.DefaultBranch, hasCollected, func(model.RefRunHash) bool { return false })
	}
	return response, nil
}

// addCompactions decodes the pending pack of each mutation and adds the first compaction
// that is still valid. A compaction changes no ref and no reachable object. It precedes
// the pushes, which then see the objects and the lineage that their effect commits with.
func (d *effectBuilder) addCompactions(ctx context.Context, mutations []actorapi.Mutation) ([]*pendingPack, error) {
	pendingPacks := make([]*pendingPack, len(mutations))
	for index := range mutations {
		if len(mutations[index].PendingPack) == 0 {
			continue
		}
		work := new(pendingPack)
		err := layer.Decode(mutations[index].PendingPack, work)
		if err == nil && work.Collection != nil && d.isEmpty() {
			err = d.addCollection(ctx, work)
		} else if err == nil && work.Compaction != nil && d.isEmpty() && work.CollectedSeq == d.state.Collected.End {
			if work.RowBytes > 0 {
				work.Pack = d.newRowPack(work.Pack.Index, work.RowBytes, index)
			}
			if err = d.addCompaction(ctx, work.Compaction, work.Pack); d.isEmpty() {
				d.rowMutations = nil
			}
		}
		if err != nil {
			return nil, err
		}
		pendingPacks[index] = work
	}
	return pendingPacks, nil
}

func (d *effectBuilder) isEmpty() bool {
	return len(d.effect.Changes) == 0 && len(d.effect.CopiedRefs) == 0 && len(d.effect.AddedPacks) == 0 && d.change.Lineage == nil && d.change.Collection == nil
}

// newRowPack returns the pack of a mutation as the effect's next row extent. The node adds its bytes to the log entry.
func (d *effectBuilder) newRowPack(index []byte, size int64, mutationIndex int) *layer.Pack {
	layerID := model.LayerID{Repo: d.state.ID, Seq: d.state.Seq + 1, EffectID: d.effect.ID}
	extent := model.NewRowExtent(layerID, uint8(len(d.rowMutations)), size)
	d.rowMutations = append(d.rowMutations, mutationIndex)
	return &layer.Pack{Index: index, DataExtent: &extent}
}

func (d *effectBuilder) addPack(added *layer.Pack, ordinal int64) {
	added.Ordinal = ordinal
	d.effect.AddedPacks = append(d.effect.AddedPacks, added)
	d.change.AddedExtents = append(d.change.AddedExtents, added.ListFiles()...)
}

func (d *effectBuilder) addRefChanges(changes []layer.RefChange) {
	d.refs = d.refs.WithChanges(changes)
	d.effect.Changes = append(d.effect.Changes, changes...)
	d.effect.Totals = d.refs.GetTotals()
}

// buildVersion completes d.change and returns the version that d.effect produces. The own
// layer comes from the code that replays effects, so a reloaded actor has the same state.
func (d *effectBuilder) buildVersion(ctx context.Context) (*version, error) {
	own, err := d.base.Apply([]layer.Effect{d.effect})
	if err != nil {
		return nil, err
	}
	d.change.EffectID = d.effect.ID
	if d.state.Seq == 0 {
		d.change.ForkPoint = FindForkPoint(d.state, d.histories.committedRefs)
		if d.change.ForkPoint == nil && len(d.state.Lineage.Ancestors) > 0 {
			addCopiedRefBytes(&d.change, 0) // See model.Repository.GetMaxUncreditedBytes.
		}
	}
	d.change.SizeBytes = sumPackSizes(own)
	if len(d.rowMutations) > 0 {
		return d.host.buildVersion(ctx, d.inherited, own) // d.store would keep their bytes in memory.
	}
	built := &version{inherited: d.inherited, own: own, store: d.store.WithAccount(nil), refs: d.inherited.refs.WithLayer(own)}
	return built, d.host.checkStore(d.state.ID, built)
}
