package gittest

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
)

// NewBlob returns the SHA-1 blob with the given content.
func NewBlob(content []byte) Object {
	return Object{ID: ComputeID(object.TypeBlob, content), Type: object.TypeBlob, Content: content}
}

// OpenPack combines an encoded index with its pack.
func OpenPack(t testing.TB, encodedIndex, data []byte) *odb.Pack {
	t.Helper()
	index, err := pack.ParseIndex(encodedIndex)
	require.NoError(t, err)
	require.EqualValues(t, len(data), index.GetPackSize())
	return odb.NewPack(index, pack.Bytes(data))
}

// NewStore returns an empty store whose cache holds cacheBytes.
func NewStore(t testing.TB, format object.Format, cacheBytes int64) *odb.Store {
	return odb.NewStore(format, odb.NewCache(cacheBytes, t.TempDir()), nil)
}

// PushPack indexes the pack data as a small push, and returns store with that pack.
func PushPack(t testing.TB, store *odb.Store, data []byte) *odb.Store {
	t.Helper()
	index, _, err := ingest.IndexSmallPack(t.Context(), store, data)
	require.NoError(t, err)
	return store.WithPack(OpenPack(t, index, data))
}

// RequireObjects checks that store returns the expected objects through each of its read methods.
func RequireObjects(t testing.TB, store *odb.Store, objects []Object) {
	t.Helper()
	for _, expected := range objects {
		location, err := store.Locate(expected.ID)
		require.NoError(t, err)
		require.Equal(t, expected.ID, store.GetID(location))
		require.Equal(t, expected.Type, store.GetType(location))
		require.EqualValues(t, len(expected.Content), store.GetEntry(location).Size)

		reader, err := store.Open(location)
		require.NoError(t, err)
		streamed, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		content, err := store.Read(location)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected.Content, streamed) && bytes.Equal(expected.Content, content), "content of %s", expected.ID)
		if expected.Type == object.TypeCommit {
			requireGraphNode(t, store, location, content)
		}
	}
}

func requireGraphNode(t testing.TB, store *odb.Store, location odb.Location, content []byte) {
	t.Helper()
	commit, err := store.GetFormat().ParseCommit(content)
	require.NoError(t, err)
	node, index := store.GetCommit(location), store.ListPacks()[location.Pack].Index
	require.Equal(t, commit.Tree, index.GetID(node.Tree))
	require.Equal(t, commit.Committer.GetTime(), node.Time)
	require.Equal(t, commit.CountParents(), node.CountParents())
	var parentGeneration uint32
	for number := range commit.CountParents() {
		require.Equal(t, commit.GetParent(number), index.GetID(node.GetParent(number)))
		parent, err := store.Locate(commit.GetParent(number))
		require.NoError(t, err)
		parentGeneration = max(parentGeneration, store.GetCommit(parent).Generation)
	}
	require.Equal(t, parentGeneration+1, node.Generation)
}
