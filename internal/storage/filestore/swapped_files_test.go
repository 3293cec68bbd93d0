package filestore

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	require.NoError(t, candidates.Accept(candidates.Files[0]))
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
