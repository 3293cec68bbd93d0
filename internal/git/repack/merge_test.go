package repack_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func mergePacks(t *testing.T, store *odb.Store, first, end int) *odb.Store {
	t.Helper()
	var data, index bytes.Buffer
	require.NoError(t, repack.Merge(t.Context(), store, first, end, repack.Unlimited, &data, &index))
	merged := gittest.OpenPack(t, index.Bytes(), data.Bytes())
	return odb.NewStore(store.GetFormat(), store.GetCache(), slices.Replace(slices.Clone(store.ListPacks()), first, end, merged))
}

func TestMerge_randomRangesOfOverlappingPacksStayValidForGit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const commitCount = 60
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		random := rand.New(rand.NewPCG(1, uint64(format)))
		repository, store := gittest.NewRepository(t, format), gittest.NewStore(t, format, 0)
		repository.AddCommits(commitCount+4, 3, 20)
		store = gittest.PushPack(t, store, repository.CreatePack(fmt.Sprint("main~", commitCount)))
		for age := commitCount - 1; age >= 0; age-- {
			store = gittest.PushPack(t, store, repository.CreatePack(fmt.Sprintf("main~%d ^main~%d", age, age+1+random.IntN(3)), "--thin"))
			if packCount := len(store.ListPacks()); random.IntN(3) == 0 {
				first := random.IntN(packCount)
				store = mergePacks(t, store, first, first+1+random.IntN(packCount-first))
			}
		}
		expected := repository.ListObjects("main")
		gittest.RequireObjects(t, store, expected)

		store = mergePacks(t, store, 0, len(store.ListPacks()))
		gittest.RequireObjects(t, store, expected)
		merged, clone := store.ListPacks()[0], gittest.NewRepository(t, format)
		require.EqualValues(t, len(expected), merged.Index.Len())
		clone.RunGitWithInput(merged.Data.(pack.Bytes), "index-pack", "--stdin", "--strict")
		require.Equal(t, expected, clone.ListObjects(repository.ResolveID("main").String()))
	}
}

func TestMerge_boundsDeltaDepthAcrossPacks(t *testing.T) {
	versions := []gittest.Object{gittest.NewBlob([]byte("x"))}
	var initial gittest.PackBuilder
	initial.AddObject(object.TypeBlob, versions[0].Content)
	store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), initial.Encode())
	for size := 1; size <= 300; size++ {
		var builder gittest.PackBuilder
		builder.AddRefDelta(versions[size-1].ID, gittest.EncodeDelta(size, 1, "x"))
		versions = append(versions, gittest.NewBlob(bytes.Repeat([]byte("x"), size+1)))
		store = gittest.PushPack(t, store, builder.Encode())
		if size%30 == 0 {
			store = mergePacks(t, store, size/30, len(store.ListPacks()))
		}
	}
	gittest.RequireObjects(t, store, versions)
	maxDepth := 0
	for _, version := range versions {
		location, err := store.Locate(version.ID)
		for depth := 1; err == nil && store.GetEntry(location).Kind.IsDelta(); depth++ {
			maxDepth = max(maxDepth, depth)
			location, err = store.FindBase(location)
		}
		require.NoError(t, err)
	}
	require.Equal(t, repack.MaxDepth, maxDepth)
}

func TestMerge_omitsHiddenObjectsWithoutCreatingCycles(t *testing.T) {
	base, visible := gittest.NewBlob([]byte("base")), gittest.NewBlob([]byte("base+"))
	var inherited, pushed gittest.PackBuilder
	inherited.AddObject(object.TypeBlob, base.Content)
	inherited.AddOffsetDelta(gittest.EncodeDelta(4, 1, "+"))
	hidden := inherited.AddObject(object.TypeBlob, []byte("hidden"))
	store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), inherited.Encode()).
		WithVisibility(func(location odb.Location) bool { return location.Pack > 0 || location.Position == 1 })
	// The push supplies the hidden base again, as a delta on the object that depends on it.
	pushed.AddRefDelta(visible.ID, gittest.EncodeDelta(5, 0, "base"))

	store = mergePacks(t, gittest.PushPack(t, store, pushed.Encode()), 0, 2)
	gittest.RequireObjects(t, store, []gittest.Object{base, visible})
	_, err := store.Locate(hidden)
	require.ErrorIs(t, err, odb.ErrNotFound)
}

// newDeltaFanStore returns a chain of depth deltas on a random blob of blobBytes, and leafCount deltas on its end, which is objects[depth].
func newDeltaFanStore(t *testing.T, blobBytes, depth, leafCount int) (store *odb.Store, objects []gittest.Object) {
	content := make([]byte, blobBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return newDeltaFanStoreOfContent(t, content, depth, leafCount)
}

func newDeltaFanStoreOfContent(t *testing.T, content []byte, depth, leafCount int) (store *odb.Store, objects []gittest.Object) {
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, content)
	objects = []gittest.Object{gittest.NewBlob(content)}
	for index := range depth + leafCount {
		base, suffix := objects[min(index, depth)], strconv.Itoa(index)
		builder.AddRefDelta(base.ID, gittest.EncodeDelta(len(base.Content), 1, suffix))
		objects = append(objects, gittest.NewBlob(slices.Concat(base.Content, []byte(suffix))))
	}
	return gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), builder.Encode()), objects
}

func TestMerge_cutsChainsOnlyWithinItsLimits(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const blobBytes = 20_000
	store, objects := newDeltaFanStore(t, blobBytes, 6*repack.MaxDepth, 100)
	inputBytes := int(store.ListPacks()[0].Index.GetPackSize())
	for limits, expectedCutCount := range map[repack.Limits]int{repack.Unlimited: 5, {}: 0, {MaxCutBytes: 2.5 * blobBytes, MaxGrowthBytes: 5 * blobBytes}: 2} {
		var data, index bytes.Buffer
		require.NoError(t, repack.Merge(t.Context(), store, 0, 1, limits, &data, &index))
		require.InDelta(t, inputBytes+expectedCutCount*blobBytes, data.Len(), blobBytes/2)
		gittest.RequireObjects(t, gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), data.Bytes()), objects)
	}

	store, _ = newDeltaFanStore(t, blobBytes, repack.MaxDepth, 100)
	require.Less(t, mergePacks(t, store, 0, 1).ListPacks()[0].Index.GetPackSize(), int64(3*blobBytes), "only one delta of a base is cut")
}

// measureMergedDepth returns the longest delta chain after a merge of the first pack of store with spareBytes of quota.
func measureMergedDepth(t *testing.T, store *odb.Store, spareBytes int64) (depth int) {
	var data bytes.Buffer
	require.NoError(t, repack.Merge(t.Context(), store, 0, 1, repack.Limits{MaxCutBytes: spareBytes / 2, MaxGrowthBytes: spareBytes}, &data, io.Discard))
	index := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), data.Bytes()).ListPacks()[0].Index
	for position := range index.Len() {
		depth = max(depth, index.GetEntry(position).Depth)
	}
	return depth
}

func TestMerge_cutsAChainIfTheCompressedObjectFitsItsLimits(t *testing.T) {
	store, _ := newDeltaFanStoreOfContent(t, make([]byte, 5000), repack.MaxDepthNearQuota+repack.MaxDepth, 0)
	require.Equal(t, repack.MaxDepthNearQuota, measureMergedDepth(t, store, 9000))
}

func TestMerge_knownIssueKeepsALongChainWithoutSpareQuota(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const maxGoGitDepth = 4095
	store, _ := newDeltaFanStore(t, 100, maxGoGitDepth+1, 0)
	depth := measureMergedDepth(t, store, 100)
	knownbug.ExpectFailure(t, "a delta chain near the quota exceeds the limit of go-git", func(t require.TestingT) { require.LessOrEqual(t, depth, maxGoGitDepth) })
}

func TestRewrite_refusesToExpandDeltasBeyondItsLimit(t *testing.T) {
	const blobBytes = 20_000
	store, objects := newDeltaFanStore(t, blobBytes, 0, 10)
	var selection repack.Selection
	for _, leaf := range objects[1:] {
		location, _ := store.Find(leaf.ID)
		selection.Copies.Add(location)
	}
	err := repack.Rewrite(t.Context(), store, &selection, repack.Limits{MaxGrowthBytes: 8 * blobBytes}, io.Discard, io.Discard)
	require.Equal(t, status.LimitExceeded, status.GetCode(err))
	require.NoError(t, repack.Rewrite(t.Context(), store, &selection, repack.Limits{MaxGrowthBytes: 9.5 * blobBytes}, io.Discard, io.Discard))
}
