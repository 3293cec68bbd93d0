package actor

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"runtime"
	"slices"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore derivedCache reachableSet

const (
	// The versions of the kinds of deriveSpec and of their results. One is part of every
	// key, so workers of different versions never use each other's results.
	reachableSetVersion = 1
	changeTableVersion  = 128
	archiveVersion      = 192
	derivedCloneVersion = 6
)

// derivedCache holds the results that the actors of one worker share.
type derivedCache struct {
	rebuiltEntries *odb.Cache
	reachableSets  *otter.Cache[[16]byte, reachableSet]
	// walkedFamilies has the first ancestors of the forks that have loaded a reachable set.
	walkedFamilies *otter.Cache[model.RepoID, bool]
}

const maxWalkedFamilyCount = 256

type reachableSet struct {
	*revwalk.Set
	size uint32
}

func newDerivedCache() *derivedCache {
	reachableSets := otter.Must(&otter.Options[[16]byte, reachableSet]{
		MaximumWeight: budget.ReachableSetCacheBytes,
		Weigher:       func(_ [16]byte, cached reachableSet) uint32 { return cached.size },
	})
	walkedFamilies := otter.Must(&otter.Options[model.RepoID, bool]{MaximumSize: maxWalkedFamilyCount})
	return &derivedCache{rebuiltEntries: odb.NewCache(budget.RebuiltEntryCacheBytes, ""), reachableSets: reachableSets, walkedFamilies: walkedFamilies}
}

// deriveSpec is the content of actorapi.DeriveRequest.Spec. It asks for the result of Clone, for the
// change table of ChangeTablePack, for the Archive of the tree Root or, if all are nil, for the revwalk.Set of the objects
// reachable from Root and FurtherRoots. No result depends on a restriction, so forks at any commit share them.
type deriveSpec struct {
	Format          object.Format
	Lineage         model.Lineage
	Clone           *uploadpack.DerivedPackKey
	ChangeTablePack *int
	Archive         *ArchiveOptions `msg:",omitempty"`
	Root            object.ID
	FurtherRoots    []object.ID `msg:",omitempty"`
}

// ArchiveOptions is what, besides the tree, determines the bytes of an archive.
type ArchiveOptions struct {
	Prefix string
	// ModifiedAt is the time of every file, in Unix seconds.
	ModifiedAt int64
}

// computeKey names the result by the packs that it depends on, and not by the lineage,
// which differs between the forks of a parent that keeps moving.
func (s *deriveSpec) computeKey(store *odb.Store) (key [16]byte, err error) {
	identity, packCount := []byte{reachableSetVersion}, 0
	switch {
	case s.Clone != nil:
		packCount = s.Clone.PackCount
		identity, err = s.Clone.MarshalMsg([]byte{derivedCloneVersion})
	case s.ChangeTablePack != nil:
		identity, packCount = []byte{changeTableVersion}, *s.ChangeTablePack+1
	case s.Archive != nil:
		var root odb.Location
		root, err = store.Locate(s.Root)
		identity, _ = s.Archive.MarshalMsg(append([]byte{archiveVersion}, s.Root[:]...)) // It never fails.
		packCount = root.Pack + 1
	default:
		var root odb.Location // An LFS object may be in a later pack than its pointer.
		root, err = store.Locate(s.Root)
		identity, packCount = append(identity, s.Root[:]...), max(root.Pack+1, lfsstore.FindEntriesEnd(store.ListPacks()))
		for _, id := range s.FurtherRoots {
			further, _ := store.Find(id) // The build fails without it.
			identity, packCount = append(identity, id[:]...), max(packCount, further.Pack+1)
		}
	}
	packs := store.ListPacks()
	for _, stored := range packs[:min(packCount, len(packs))] {
		packKey := stored.Index.GetKey()
		identity = append(identity, packKey[:]...)
	}
	digest := sha256.Sum256(identity)
	return [16]byte(digest[:]), err
}

func (h *Host) requestDerived(ctx context.Context, spec *deriveSpec, key [16]byte, historyPosition actorapi.HistoryPosition) ([]byte, error) {
	encoded, err := spec.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	isLeaf := spec.ChangeTablePack != nil || spec.Archive != nil || spec.Clone != nil && !spec.Clone.IsWholeHistory()
	request := &actorapi.DeriveRequest{Key: key, Spec: encoded, IsLeaf: isLeaf, HistoryPosition: historyPosition}
	requester := getRequester(ctx)
	request.Namespace, request.Family, request.Repository = requester.Namespace, requester.Family, requester.Repository
	return h.awaitDerived(ctx, request)
}

// requestOptional returns no data after any failure but overload, and the caller does without the result.
// For example, the repository's own snapshot is not pinned and may no longer be exportable.
func (e *fetchEnvironment) requestOptional(store *odb.Store, spec *deriveSpec, historyPosition actorapi.HistoryPosition) ([]byte, error) {
	key, err := spec.computeKey(store)
	if err != nil {
		return nil, err
	}
	data, err := e.host.requestDerived(e.ctx, spec, key, historyPosition)
	if code := status.GetCode(err); err != nil && e.ctx.Err() == nil && code != status.Overloaded && code != status.NeedsExclusive {
		slog.Warn("continuing without a derived result", "repository_id", spec.Lineage.Ancestors[0].Repo, "error", err)
		return nil, nil
	}
	return data, err
}

func (e *fetchEnvironment) Derive(derivedKey *uploadpack.DerivedPackKey) (*uploadpack.DerivedPack, error) {
	state := e.view.State
	spec := &deriveSpec{Format: state.Format, Lineage: model.Lineage{Ancestors: state.Lineage.Ancestors}, Clone: derivedKey}
	if derivedKey.PackCount > e.view.InheritedPackCount {
		spec.Lineage.Ancestors = append(slices.Clip(spec.Lineage.Ancestors), state.GetLayerID())
	}
	var historyPosition actorapi.HistoryPosition
	if commit, found := derivedKey.FindSingleCommit(); found && derivedKey.FilterKind == protocol.NoFilter {
		historyPosition = actorapi.HistoryPosition{FirstPack: e.view.Store.ListPacks()[0].Index.GetKey(), Generation: e.view.Store.GetCommit(commit).Generation}
	}
	failpoint.WaitIfHeld(failpoint.Planning)
	data, err := e.requestOptional(e.view.Store, spec, historyPosition)
	if data == nil || err != nil {
		return nil, err
	}
	derived := &uploadpack.DerivedPack{}
	_, err = derived.UnmarshalMsg(data)
	return derived, err
}

// BuildDerived implements actorapi.BuildDerived.
func (h *Host) BuildDerived(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	*getRequester(ctx) = request.GetRequester()
	var spec deriveSpec
	if _, err := spec.UnmarshalMsg(request.Spec); err != nil {
		return nil, err
	}
	store, err := h.openLineage(ctx, spec.Format, spec.Lineage)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(store)
	if key, err := spec.computeKey(store); err != nil {
		return nil, err
	} else if key != request.Key {
		return nil, status.Errorf(status.Conflict, "lineage yields derive key %x instead of %x", key, request.Key)
	}
	environment := &fetchEnvironment{ctx: ctx, host: h}
	response := &actorapi.DeriveResponse{HistoryPosition: request.HistoryPosition}
	if spec.ChangeTablePack != nil {
		return environment.buildChangeTable(store, *spec.ChangeTablePack)
	}
	if spec.Archive != nil {
		return environment.buildArchive(store, &spec)
	}
	if spec.Clone == nil {
		response.Data, err = environment.buildReachableSet(store, &spec)
		return response, err
	}
	neighbors := make([]*uploadpack.DerivedPack, len(request.Neighbors))
	for index, encoded := range request.Neighbors {
		neighbors[index] = &uploadpack.DerivedPack{}
		if _, err := neighbors[index].UnmarshalMsg(encoded); err != nil {
			return nil, err
		}
	}
	derived, err := spec.Clone.Build(store, environment, neighbors, h.derived.rebuiltEntries, environment.newChangeTableOpener(store, &spec))
	if err != nil {
		return nil, err
	}
	if derived.Spool.Size > 0 {
		response.Extents = append([]model.Extent{derived.Spool}, derived.SharedSpools...)
	}
	response.Data, err = derived.MarshalMsg(nil)
	return response, err
}
