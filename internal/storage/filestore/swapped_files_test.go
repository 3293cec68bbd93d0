package filestore

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/knownbug"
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
		require.NoError(t, chunkfile.WriteID(file.Path(), intactID))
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
	isIntact := pullBesideWrongFile(t, make([]byte, len(testContent)), false)
	knownbug.ExpectFailure(t, "swapped extent files of equal size from before cluster version 4 are copied", func(t require.TestingT) { require.True(t, isIntact) })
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
