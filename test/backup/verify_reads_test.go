package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/test/testcluster"
)

// rangeCountingStore counts the bytes that GetRange returns.
type rangeCountingStore struct {
	objectstore.Store
	readBytes atomic.Int64
}

func (s *rangeCountingStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.GetRange(ctx, name, offset, length)
	s.readBytes.Add(int64(len(data)))
	return data, err
}

func TestVerify_doesNotReadTheParentForEachFork(t *testing.T) {
	t.Parallel()
	const packCount, packBytes, forkCount = 3, 40 << 10, 20
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	tree := testcluster.NewWorkTree(t)
	var commits []string
	for range packCount {
		commits = append(commits, f.pushFile(tree, "team/base", packBytes))
	}
	for index := range forkCount {
		f.forkRepository("team/base", api.ForkRequest{Name: fmt.Sprint("team/fork-", index), Commit: commits[index%packCount]})
	}
	f.createBackup(f.admin)

	store := &rangeCountingStore{Store: f.store}
	verification, err := backup.Verify(t.Context(), store, "")
	require.NoError(t, err)
	require.EqualValues(t, 1+forkCount, verification.IntactCount)
	require.Less(t, store.readBytes.Load(), int64(3*packCount*packBytes), "each pack is read once for its checksum and once for its index")
}
