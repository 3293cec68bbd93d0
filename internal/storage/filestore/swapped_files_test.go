package filestore

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filetest"
)

// pullBesideWrongFile reports whether a Pull obtains testContent if its first source has wrongContent under testID.
func pullBesideWrongFile(t *testing.T, wrongContent []byte, hasID bool) bool {
	stores := startStores(t)
	replicateContent(t, testContent, stores[:2]...)
	file, err := chunkfile.NewWriter(stores[0].GetTemporaryDirectory(), 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(wrongContent)
	require.NoError(t, err)
	require.NoError(t, file.Finish())
	if hasID {
		opened, err := chunkfile.Open(file.Path(), nil)
		require.NoError(t, err)
		require.NoError(t, opened.WriteID(intactID, false))
		opened.Release()
	}
	require.NoError(t, os.Rename(file.Path(), stores[0].getPath(testID)))
	source := testExtent
	source.Node = stores[0].network.Self()
	require.NoError(t, stores[2].Pull(t.Context(), testID, source))
	return hasContent(stores[2], testContent)
}

func TestPull_skipsTheFileOfAnotherExtent(t *testing.T) {
	require.True(t, pullBesideWrongFile(t, make([]byte, len(testContent)), true))
	require.True(t, pullBesideWrongFile(t, filetest.GenerateContent(len(testContent)+1), false))
}

func TestPull_repairCopyIsUnverifiedUntilItEqualsAVerifiedOne(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores[0])
	file, err := stores[0].OpenVerified(testID)
	require.NoError(t, err)
	defer file.Release()
	require.NoError(t, file.WriteID(testID, false))
	require.NoError(t, stores[2].Pull(t.Context(), testID, testExtent))
	require.Contains(t, stores[2].ListUnverified(), testID)
	_, err = stores[2].OpenVerified(testID)
	require.Error(t, err)

	require.NoError(t, file.MarkVerified(testID))
	candidates, err := stores[2].OpenCandidates(t.Context(), testExtent)
	require.NoError(t, err)
	defer candidates.Close()
	require.True(t, candidates.IsVerified)
	require.NoError(t, candidates.Accept(candidates.Files[0], false))
	require.NoError(t, stores[2].ScanUnverified(t.Context()))
	require.Empty(t, stores[2].ListUnverified())
	require.True(t, hasContent(stores[2], testContent))
}

func TestVerifySize_replacesAFileOfAnotherSize(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores[:2]...)
	info, err := os.Stat(stores[0].getPath(testID))
	require.NoError(t, err)
	require.True(t, chunkfile.MatchesFileSize(testExtent.Size, info.Size()))
	wrong, err := chunkfile.NewWriter(stores[0].GetTemporaryDirectory(), 0)
	require.NoError(t, err)
	defer wrong.Close()
	require.NoError(t, wrong.Finish())
	require.NoError(t, os.Rename(wrong.Path(), stores[0].getPath(testID)))
	stores[0].VerifySize(testExtent)
	require.Eventually(t, func() bool { return stores[0].Has(testID) && hasContent(stores[0], testContent) }, time.Minute, time.Millisecond)
}

// storeUnverified makes content the unverified file of id, as a repair of the previous release does.
func storeUnverified(t *testing.T, store *Store, id model.ExtentID, content []byte) {
	writer, err := chunkfile.NewWriter(store.GetTemporaryDirectory(), 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Finish())
	require.NoError(t, store.install(id, writer.Path(), false))
}

// acceptContent verifies the file of id, and fails unless one of its candidates has content.
func acceptContent(t *testing.T, store *Store, id model.ExtentID, content []byte) {
	candidates, err := store.OpenCandidates(t.Context(), model.Extent{ID: id, Size: int64(len(content))})
	require.NoError(t, err)
	defer candidates.Close()
	candidates.AddMisplaced(t.Context())
	index := slices.IndexFunc(candidates.Files, func(file *Candidate) bool {
		actual, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
		return err == nil && bytes.Equal(actual, content)
	})
	require.NotEqual(t, -1, index, "no candidate has the content of extent %s", id)
	require.NoError(t, candidates.Accept(candidates.Files[index], false))
}

func TestAccept_keepsTheReplacedContentWhileAnotherExtentMayNeedIt(t *testing.T) {
	stores := startStores(t)
	store, otherContent := stores[0], make([]byte, len(testContent))
	replicateContent(t, testContent, stores[1])
	storeUnverified(t, store, testID, otherContent) // This is the only copy of intactID.
	storeUnverified(t, store, intactID, testContent)
	acceptContent(t, store, testID, testContent)
	require.True(t, hasContent(store, testContent))

	require.True(t, store.WaitForUnverified(t.Context()))
	acceptContent(t, store, intactID, otherContent)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store.WaitForUnverified(ctx)
	remaining, err := filepath.Glob(filepath.Join(store.directory, "displaced", "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestAccept_leavesAnotherExtentWithEqualContentIntact(t *testing.T) {
	store := startStores(t)[0]
	storeUnverified(t, store, testID, testContent)
	storeUnverified(t, store, intactID, make([]byte, len(testContent)))
	acceptContent(t, store, intactID, testContent)
	require.True(t, hasContent(store, testContent))
}
