package objectstore

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryStore_Put_givesWhatItCreatesToTheOwnerOfTheStore(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a directory")
	}
	const ownerID = 65534
	store := directoryStore(t.TempDir())
	if err := os.Chown(string(store), ownerID, ownerID); err != nil {
		t.Skipf("user %d cannot own a directory here: %v", ownerID, err)
	}
	require.NoError(t, store.Put(t.Context(), "locks/marker", nil))
	for _, name := range []string{"locks", "locks/marker"} {
		info, err := os.Stat(store.getPath(name))
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, name)
	}
}
