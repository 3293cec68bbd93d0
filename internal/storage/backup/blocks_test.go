package backup

import (
	"context"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

// bundleRefusingStore fails only the uploads of bundles.
type bundleRefusingStore struct{ *memoryStore }

func (s bundleRefusingStore) Put(ctx context.Context, name string, data []byte) error {
	if path.Dir(name) == bundleDirectory {
		return errStoreFailed
	}
	return s.memoryStore.Put(ctx, name, data)
}

func TestCreate_writesNoManifestAfterAFailedUpload(t *testing.T) {
	store := bundleRefusingStore{newMemoryStore()}
	_, err := Create(t.Context(), newFilledCluster(1), store, CreateOptions{Log: discardLog})
	require.ErrorIs(t, err, errStoreFailed)
	summaries, err := List(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, summaries)
}

func TestList_reportsAMissingOrTruncatedBundle(t *testing.T) {
	for _, replacement := range [][]byte{nil, {0}} {
		store := newMemoryStore()
		createBackup(t, newFilledCluster(1), store, false)
		bundles, err := store.List(t.Context(), bundleDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), bundles[0].Name, replacement))
		summaries, err := List(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, StatusDamaged, summaries[0].Status)
	}
}

func TestVisitBlocks_returnsOnlyWhatWasWritten(t *testing.T) {
	store := newMemoryStore()
	writer := newBundleWriter(t.Context(), store)
	// The blocks have adjacent offsets in different bundles.
	var blocks []block
	for index, contents := range [][][]byte{{{1}}, {{0}, {2}}} {
		written, err := writer.writeBlocks(contents...)
		require.NoError(t, err)
		require.NoError(t, writer.flush())
		blocks = append(blocks, written[index])
	}
	var visited []byte
	appendContent := func(content []byte) error {
		visited = append(visited, content...)
		return nil
	}
	require.NoError(t, visitBlocks(t.Context(), store, blocks, appendContent))
	for _, replacement := range [][]byte{{3}, {}, nil} {
		require.NoError(t, store.Put(t.Context(), blocks[0].Bundle.getObjectName(), replacement))
		require.ErrorIs(t, visitBlocks(t.Context(), store, blocks, appendContent), errDamaged)
	}
	require.Equal(t, []byte{1, 2}, visited)
}
