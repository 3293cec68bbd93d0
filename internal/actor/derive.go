package actor

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/failpoint"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/quota"
	"gitfleet/internal/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore derivedCache

const (
	// The versions of the two kinds of deriveSpec and of their results. One is part of every
	// key, so workers of different versions never use each other's results.
	reachableSetVersion = 1
	derivedCloneVersion = 3

	maxCachedVisibleSets = 16
)

// derivedCache holds the results that the actors of one worker share.
type derivedCache struct {
	rebuiltEntries *odb.Cache
	visibleSets    *lru.Cache[[16]byte, *revwalk.Set]
}

func newDerivedCache() *derivedCache {
	visibleSets, _ := lru.New[[16]byte, *revwalk.Set](maxCachedVisibleSets) // Fails only for a size below 1.
	return &derivedCache{rebuiltEntries: odb.NewCache(quota.RebuiltEntryCacheBytes, ""), visibleSets: visibleSets}
}

// deriveSpec is the content of actorapi.DeriveRequest.Spec. It asks for the result of
// Clone or, if that is nil, for the revwalk.Set of the objects reachable from Root.
type deriveSpec struct {
	Format  object.Format
	Lineage model.Lineage
	Clone   *uploadpack.Derivation
	Root    object.ID
}

// computeKey names the result by the packs that it depends on, and not by the lineage,
// which differs between the forks of a parent that keeps moving.
func (s *deriveSpec) computeKey(store *odb.Store) (key [16]byte, err error) {
	identity, packCount := []byte{reachableSetVersion}, 0
	if s.Clone != nil {
		packCount = s.Clone.PackCount
		identity, err = s.Clone.MarshalMsg([]byte{derivedCloneVersion})
	} else {
		var root odb.Location
		root, err = store.Locate(s.Root)
		identity, packCount = append(identity, s.Root[:]...), root.Pack+1
	}
	if s.Lineage.RestrictedCount > 0 {
		identity = append(identity, s.Lineage.Root[:]...)
	}
	packs := store.ListPacks()
	for _, stored := range packs[:min(packCount, len(packs))] {
		packKey := stored.Index.GetKey()
		identity = append(identity, packKey[:]...)
	}
	digest := sha256.Sum256(identity)
	return [16]byte(digest[:]), err
}

func (h *Host) requestDerived(ctx context.Context, spec *deriveSpec, key [16]byte, vicinity actorapi.Vicinity) ([]byte, error) {
	encoded, err := spec.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	request := &actorapi.DeriveRequest{Key: key, Spec: encoded, IsLeaf: spec.Lineage.RestrictedCount == 0, Vicinity: vicinity}
	return h.awaitDerived(ctx, request)
}

// Derive lets the clone do without the shared result after any failure but overload.
// For example, the repository's own snapshot is not pinned and may no longer be exportable.
func (e *fetchEnvironment) Derive(derivation *uploadpack.Derivation) (*uploadpack.DerivedPack, error) {
	state := e.view.State
	spec := &deriveSpec{Format: state.Format, Lineage: state.Lineage, Clone: derivation}
	switch {
	case derivation.PackCount <= e.view.RestrictedPackCount:
		// The tips reach only visible objects, so forks at any commit share the result.
		spec.Lineage = model.Lineage{Ancestors: state.Lineage.Ancestors[:state.Lineage.RestrictedCount]}
	case derivation.PackCount > e.view.InheritedPackCount:
		spec.Lineage.Ancestors = append(slices.Clip(spec.Lineage.Ancestors), state.GetSnapshot())
	}
	key, err := spec.computeKey(e.view.Store)
	if err != nil {
		return nil, err
	}
	var vicinity actorapi.Vicinity
	if commit, found := derivation.FindSingleCommit(); found && derivation.FilterKind == protocol.NoFilter {
		vicinity = actorapi.Vicinity{FirstPack: e.view.Store.ListPacks()[0].Index.GetKey(), Generation: e.view.Store.GetCommit(commit).Generation}
	}
	failpoint.WaitIfHeld(failpoint.Planning)
	data, err := e.host.requestDerived(e.ctx, spec, key, vicinity)
	if err != nil {
		if code := status.GetCode(err); e.ctx.Err() != nil || code == status.Overloaded || code == status.NeedsExclusive {
			return nil, err
		}
		slog.Warn("planning a clone without its derived pack", "repo_id", state.ID, "error", err)
		return nil, nil
	}
	derived := &uploadpack.DerivedPack{}
	_, err = derived.UnmarshalMsg(data)
	return derived, err
}

// loadVisibility returns the test for reachability from root in the packs of ancestors.
func (h *Host) loadVisibility(ctx context.Context, format object.Format, ancestors []model.Snapshot, root object.ID) (func(odb.Location) bool, error) {
	spec := &deriveSpec{Format: format, Lineage: model.Lineage{Ancestors: ancestors}, Root: root}
	store, err := h.openLineage(ctx, format, spec.Lineage)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(store)
	key, err := spec.computeKey(store)
	if err != nil {
		return nil, err
	}
	if visible, found := h.derived.visibleSets.Get(key); found {
		return visible.Contains, nil
	}
	data, err := h.requestDerived(ctx, spec, key, actorapi.Vicinity{})
	if err != nil {
		return nil, err
	}
	visible := &revwalk.Set{}
	if err := visible.UnmarshalBinary(data); err != nil {
		return nil, err
	}
	h.derived.visibleSets.Add(key, visible)
	return visible.Contains, nil
}

// BuildDerived implements actorapi.BuildDerived.
func (h *Host) BuildDerived(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	var spec deriveSpec
	if _, err := spec.UnmarshalMsg(request.Spec); err != nil {
		return nil, err
	}
	store, err := h.openLineage(ctx, spec.Format, spec.Lineage)
	if err != nil {
		return nil, err
	}
	defer verifyIndexes(store.ListPacks())
	if key, err := spec.computeKey(store); err != nil {
		return nil, err
	} else if key != request.Key {
		return nil, status.Errorf(status.Conflict, "lineage yields derive key %x instead of %x", key, request.Key)
	}
	environment := &fetchEnvironment{ctx: ctx, host: h}
	response := &actorapi.DeriveResponse{Vicinity: request.Vicinity}
	if spec.Clone == nil {
		response.Data, err = encodeReachableSet(store, spec.Root, environment.CheckCost)
		return response, err
	}
	neighbors := make([]*uploadpack.DerivedPack, len(request.Neighbors))
	for index, encoded := range request.Neighbors {
		neighbors[index] = &uploadpack.DerivedPack{}
		if _, err := neighbors[index].UnmarshalMsg(encoded); err != nil {
			return nil, err
		}
	}
	derived, err := spec.Clone.Build(store, environment, neighbors)
	if err != nil {
		return nil, err
	}
	if derived.Spool.Size > 0 {
		response.Blobs = []model.Blob{derived.Spool}
	}
	response.Data, err = derived.MarshalMsg(nil)
	return response, err
}

func encodeReachableSet(store *odb.Store, root object.ID, monitor revwalk.Monitor) ([]byte, error) {
	location, err := store.Locate(root)
	if err != nil {
		return nil, err
	}
	reachable, err := revwalk.NewWalker(store, monitor).SelectReachable(location)
	if err != nil {
		return nil, err
	}
	return reachable.MarshalBinary()
}
