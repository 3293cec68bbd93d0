package actor

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// Approximate heap bytes beyond pack contents and refs.
const (
	actorOverheadBytes = 3 << 10
	packOverheadBytes  = 512
	// packReferenceBytes is the cost of listing a pack in the stores of an actor's versions.
	packReferenceBytes = 192
)

// Decoding and sorting refs takes up to decodedEffectFactor times their encoded size, and the
// result retainedEffectFactor times.
const decodedEffectFactor, retainedEffectFactor = 6, 2

// version is the immutable state of a repository at one sequence number.
type version struct {
	inherited *inheritance
	own       *layer.Layer
	store     *odb.Store
	refs      layer.Refs
}

// matches reports whether v is the version that state names. Comparing the effect id is
// what keeps a prepared version invisible unless it has committed. Version 0 can be loaded in either format.
func (v *version) matches(state *model.RepoState) bool {
	return v != nil && v.inherited.format == state.Format && v.own.Seq == state.Seq && v.own.EffectID == state.EffectID
}

func (v *version) estimateSize() int64 {
	if v == nil {
		return 0
	}
	return estimateLayerSize(v.own) + int64(len(v.store.ListPacks()))*packReferenceBytes
}

func estimateLayerSize(own *layer.Layer) int64 {
	size := own.InlineBytes + own.GetRefBytes() + int64(len(own.Packs))*packOverheadBytes
	for _, stored := range own.Packs {
		if stored.IndexExtent != nil {
			size += odb.EstimateFilterBytes(stored.IndexExtent.Size)
		}
	}
	return size
}

// actor caches the versions of one repository.
type actor struct {
	// mutex is held while a newer version loads, so concurrent calls share that load.
	mutex sync.Mutex
	// committed is ordered newest first. The older ones serve reads that a push overtook.
	committed [3]*version
	// newestState is the latest state with an OwnerTerm that a call has named.
	newestState model.RepoState
	// prepared is the result of the last Prepare. It may never commit.
	prepared *version
	// histories is nil before the first landing, and while a batch uses it.
	histories atomic.Pointer[historyCache]
}

func (a *actor) addCommitted(newest *version) {
	copy(a.committed[1:], a.committed[:])
	a.committed[0], a.prepared = newest, nil
}

// estimateSize takes the largest version, since versions share their packs, and adds the refs
// that each older version does not share with its successor.
func (a *actor) estimateSize() int64 {
	size, olderRefBytes, newer := a.prepared.estimateSize(), int64(0), a.prepared
	for _, committed := range a.committed {
		if committed != nil && newer != nil {
			olderRefBytes += committed.own.GetUnsharedRefBytes(newer.own)
		}
		size, newer = max(size, committed.estimateSize()), committed
	}
	return actorOverheadBytes + size + olderRefBytes + a.histories.Load().getSize()
}

// getVersion returns the repository's actor and the version that state names. Both stay
// resident until the end of the call.
func (h *Host) getVersion(ctx context.Context, state *model.RepoState) (*actor, *version, error) {
	*getRequester(ctx) = state.GetFamilyKey()
	active := h.resident.pinActor(ctx, state.ID, state.Lineage.Ancestors)
	found, err := h.advanceActor(ctx, active, state)
	if found == nil && err == nil {
		found, err = h.loadVersion(ctx, state, new(layer.Layer))
	}
	if isSizeError(err) {
		h.resident.removeActor(state.ID)
	}
	if err != nil {
		return nil, nil, err
	}
	return active, found, nil
}

// getStore returns the objects of v for the call that ctx belongs to.
func (v *version) getStore(ctx context.Context) *odb.Store {
	return v.store.WithAccount(budget.FromContext(ctx))
}

// advanceActor returns the version that state names, or nil if that is older than the cached ones.
func (h *Host) advanceActor(ctx context.Context, active *actor, state *model.RepoState) (*version, error) {
	active.mutex.Lock()
	defer active.mutex.Unlock()
	active.recordState(state)
	if active.prepared.matches(state) {
		active.addCommitted(active.prepared)
	}
	for _, committed := range active.committed {
		if committed.matches(state) {
			return committed, nil
		}
	}
	base := new(layer.Layer)
	if newest := active.committed[0]; newest != nil {
		base = newest.own
	}
	if base.Seq > state.Seq {
		return nil, nil
	}
	loaded, err := h.loadVersion(ctx, state, base)
	if base.Seq > 0 && status.GetCode(err) == status.Corrupt {
		// A forced recovery may have replaced the history that base belongs to.
		loaded, err = h.loadVersion(ctx, state, new(layer.Layer))
	}
	if err != nil {
		return nil, err
	}
	active.committed, active.prepared = [len(active.committed)]*version{loaded}, nil
	return loaded, h.resident.resizeActor(state.ID, active, active.estimateSize())
}

// setPrepared saves the next call the cost of loading prepared, if that commits.
func (h *Host) setPrepared(repo model.RepoID, active *actor, prepared *version) error {
	if h.isTooLarge(estimateLayerSize(prepared.own)) {
		h.resident.removeActor(repo)
		return errActorTooLarge
	}
	active.mutex.Lock()
	defer active.mutex.Unlock()
	active.prepared = prepared
	return h.resident.resizeActor(repo, active, active.estimateSize())
}

func (h *Host) loadVersion(ctx context.Context, state *model.RepoState, base *layer.Layer) (*version, error) {
	inherited, err := h.loadInheritance(ctx, state.Format, state.Lineage)
	if err != nil {
		return nil, err
	}
	own, err := h.loadOwnLayer(ctx, state.GetKey(), model.LayerID{Repo: state.ID, Seq: state.Seq}, base)
	if err != nil {
		return nil, err
	}
	if own.EffectID != state.EffectID {
		return nil, status.Errorf(status.Corrupt, "repository %s has effect id %x at seq %d, expected %x",
			state.ID, own.EffectID, state.Seq, state.EffectID)
	}
	return h.buildVersion(ctx, inherited, own)
}

func (h *Host) buildVersion(ctx context.Context, inherited *inheritance, own *layer.Layer) (*version, error) {
	ownPacks, err := h.openPacks(ctx, own.Packs)
	if err != nil {
		return nil, err
	}
	return &version{inherited: inherited, own: own, store: h.newStore(inherited, ownPacks), refs: inherited.refs.WithLayer(own)}, nil
}

// loadOwnLayer advances loaded to snapshot, from this node's database and log.
func (h *Host) loadOwnLayer(ctx context.Context, key scheduler.Key, layerID model.LayerID, loaded *layer.Layer) (*layer.Layer, error) {
	if loaded.Seq == layerID.Seq {
		return loaded, nil
	}
	permit, err := h.ownLoads.Acquire(ctx, scheduler.Request{Key: key})
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	for err == nil && loaded.Seq < layerID.Seq {
		loaded, err = h.advanceLayer(ctx, layerID, loaded)
	}
	if errors.Is(err, budget.ErrOverLimit) || err == nil && h.isTooLarge(estimateLayerSize(loaded)) {
		return nil, errActorTooLarge
	}
	return loaded, err
}

// advanceLayer applies at least one of the effects between loaded and snapshot.
func (h *Host) advanceLayer(ctx context.Context, layerID model.LayerID, loaded *layer.Layer) (*layer.Layer, error) {
	account := budget.FromContext(ctx)
	logged, err := h.readEffects(ctx, layerID, loaded.Seq)
	if err != nil {
		return nil, err
	}
	defer account.Uncharge(logged.chargedBytes)
	encoded := logged.encoded
	if logged.checkpointSeq > loaded.Seq {
		if loaded, err = repodb.Load(account, h.dataDirectory, layerID, logged.checkpointSeq); err != nil {
			return nil, err
		}
		encoded = encoded[min(uint64(len(encoded)), loaded.Seq-logged.checkpointSeq):]
	}
	if len(encoded) == 0 {
		return loaded, nil
	}
	if err := account.Charge(retainedEffectFactor * sumLengths(encoded)); err != nil {
		return nil, err
	}
	effects, err := layer.DecodeEffects(encoded)
	if err != nil {
		return nil, err
	}
	return loaded.Apply(effects)
}

// loggedEffects locates effects. Those up to checkpointSeq are in the database; encoded follows.
type loggedEffects struct {
	checkpointSeq uint64
	encoded       [][]byte
	// chargedBytes have been charged for decoding encoded.
	chargedBytes int64
}

// readEffects locates at least one of the effects in (afterSeq, until.Seq]. checkpointSeq is
// afterSeq if the database has none of them.
func (h *Host) readEffects(ctx context.Context, until model.LayerID, afterSeq uint64) (logged loggedEffects, err error) {
	var response *actorapi.EffectsResponse
	logged.chargedBytes, err = requestCharged(ctx, decodedEffectFactor, func(maxBytes int64) (_ int64, err error) {
		request := actorapi.EffectsRequest{Repo: until.Repo, AfterSeq: afterSeq, UntilSeq: until.Seq, MaxBytes: maxBytes}
		if response, err = actorapi.ReadEffects.Call(ctx, h.node, &request); err != nil {
			return 0, err
		}
		return response.OmittedBytes, nil
	})
	if err != nil {
		return logged, err
	}
	if response.FirstSeq <= afterSeq || response.FirstSeq == afterSeq+1 && len(response.Effects) == 0 {
		return logged, status.Errorf(status.Unavailable, "this replica of repository %s has no effect after seq %d, expected seq %d",
			until.Repo, afterSeq, until.Seq)
	}
	logged.checkpointSeq = min(response.FirstSeq-1, until.Seq)
	logged.encoded = response.Effects[:min(uint64(len(response.Effects)), until.Seq-logged.checkpointSeq)]
	return logged, nil
}
