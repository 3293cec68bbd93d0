package actor

import (
	"context"
	"sync"
	"sync/atomic"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/repodb"
	"gitfleet/internal/status"
)

// Approximate heap bytes beyond pack contents and refs.
const (
	actorOverheadBytes = 3 << 10
	packOverheadBytes  = 512
	// packReferenceBytes is the cost of listing a pack in the stores of an actor's versions.
	packReferenceBytes = 192
)

// version is the immutable state of a repository at one sequence number.
type version struct {
	inherited *inheritance
	own       *layer.Layer
	store     *odb.Store
	refs      layer.Refs
}

// matches reports whether v is the version that state names. Comparing the effect id is
// what keeps a prepared version invisible unless it has committed.
func (v *version) matches(state *model.RepoState) bool {
	return v != nil && v.own.Seq == state.Seq && v.own.EffectID == state.EffectID
}

func (v *version) estimateSize() int64 {
	if v == nil {
		return 0
	}
	return estimateLayerSize(v.own) + int64(len(v.store.ListPacks()))*packReferenceBytes + v.inherited.visibilityBytes
}

func estimateLayerSize(own *layer.Layer) int64 {
	return own.InlineBytes + own.GetRefBytes() + int64(len(own.Packs))*packOverheadBytes
}

// actor caches the versions of one repository.
type actor struct {
	// mutex is held while a newer version loads, so concurrent calls share that load.
	mutex sync.Mutex
	// committed is ordered newest first. The older ones serve reads that a push overtook.
	committed [3]*version
	// prepared is the result of the last Prepare. It may never commit.
	prepared *version
	// verifiedSecond is the Unix time of the last verifyDueIndexes.
	verifiedSecond atomic.Int64
}

func (a *actor) addCommitted(newest *version) {
	copy(a.committed[1:], a.committed[:])
	a.committed[0], a.prepared = newest, nil
}

// estimateSize takes the largest version, since versions share almost all their memory.
func (a *actor) estimateSize() int64 {
	size := a.prepared.estimateSize()
	for _, committed := range a.committed {
		size = max(size, committed.estimateSize())
	}
	return actorOverheadBytes + size
}

// getVersion returns the repository's actor and the version that state names.
func (h *Host) getVersion(ctx context.Context, state *model.RepoState) (*actor, *version, error) {
	active := h.resident.getActor(state.ID, state.Lineage.Ancestors)
	found, err := h.advanceActor(ctx, active, state)
	if found == nil && err == nil {
		found, err = h.loadVersion(ctx, state, new(layer.Layer))
	}
	if err == nil {
		active.verifyDueIndexes(found)
	}
	return active, found, err
}

// advanceActor returns the version that state names, or nil if that is older than the cached ones.
func (h *Host) advanceActor(ctx context.Context, active *actor, state *model.RepoState) (*version, error) {
	active.mutex.Lock()
	defer active.mutex.Unlock()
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
	h.resident.resizeActor(state.ID, active, active.estimateSize())
	return loaded, nil
}

// setPrepared saves the next call the cost of loading prepared, if that commits.
func (h *Host) setPrepared(repo model.RepoID, active *actor, prepared *version) {
	active.mutex.Lock()
	defer active.mutex.Unlock()
	active.prepared = prepared
	h.resident.resizeActor(repo, active, active.estimateSize())
}

func (h *Host) loadVersion(ctx context.Context, state *model.RepoState, base *layer.Layer) (*version, error) {
	inherited, err := h.loadInheritance(ctx, state.Format, state.Lineage)
	if err != nil {
		return nil, err
	}
	own, err := h.loadOwnLayer(ctx, model.Snapshot{Repo: state.ID, Seq: state.Seq}, base)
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
func (h *Host) loadOwnLayer(ctx context.Context, snapshot model.Snapshot, loaded *layer.Layer) (*layer.Layer, error) {
	if loaded.Seq == snapshot.Seq {
		return loaded, nil
	}
	if err := h.ownLoads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.ownLoads.Release(1)
	var err error
	for err == nil && loaded.Seq < snapshot.Seq {
		loaded, err = h.advanceLayer(ctx, snapshot, loaded)
	}
	return loaded, err
}

// advanceLayer applies at least one of the effects between loaded and snapshot.
func (h *Host) advanceLayer(ctx context.Context, snapshot model.Snapshot, loaded *layer.Layer) (*layer.Layer, error) {
	checkpointSeq, encoded, err := h.readEffects(ctx, snapshot, loaded.Seq)
	if err != nil {
		return nil, err
	}
	if checkpointSeq > loaded.Seq {
		h.waitForOutput()
		if loaded, err = repodb.Load(h.dataDirectory, snapshot, checkpointSeq); err != nil {
			return nil, err
		}
		encoded = encoded[min(uint64(len(encoded)), loaded.Seq-checkpointSeq):]
	}
	if len(encoded) == 0 {
		return loaded, nil
	}
	return h.decodeLayer(ctx, sumLengths(encoded), func() (*layer.Layer, error) {
		effects, err := layer.DecodeEffects(encoded)
		if err != nil {
			return nil, err
		}
		return loaded.Apply(effects)
	})
}

// readEffects locates at least one of the effects in (afterSeq, until.Seq]. Those up to
// checkpointSeq, which is afterSeq if there are none, are in the database; encoded follows.
func (h *Host) readEffects(ctx context.Context, until model.Snapshot, afterSeq uint64) (checkpointSeq uint64, encoded [][]byte, err error) {
	request := actorapi.EffectsRequest{Repo: until.Repo, AfterSeq: afterSeq, UntilSeq: until.Seq}
	response, err := actorapi.ReadEffects.Call(ctx, h.node, &request)
	if err != nil {
		return 0, nil, err
	}
	if response.FirstSeq <= afterSeq || response.FirstSeq == afterSeq+1 && len(response.Effects) == 0 {
		return 0, nil, status.Errorf(status.Unavailable, "this replica of repository %s has no effect after seq %d, expected seq %d",
			until.Repo, afterSeq, until.Seq)
	}
	checkpointSeq = min(response.FirstSeq-1, until.Seq)
	return checkpointSeq, response.Effects[:min(uint64(len(response.Effects)), until.Seq-checkpointSeq)], nil
}
