package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/prerequisite"
)

// faultyStore fails the read or listing that takes remainingReads to -1, and no other call.
type faultyStore struct {
	*memoryStore
	remainingReads atomic.Int64
}

func (s *faultyStore) Get(ctx context.Context, name string) ([]byte, error) {
	return s.GetRange(ctx, name, 0, 1<<40)
}

func (s *faultyStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if s.remainingReads.Add(-1) == -1 {
		return nil, errStoreFailed
	}
	return s.memoryStore.GetRange(ctx, name, offset, length)
}

func (s *faultyStore) List(ctx context.Context, directory string) ([]objectstore.Object, error) {
	if s.remainingReads.Add(-1) == -1 {
		return nil, errStoreFailed
	}
	return s.memoryStore.List(ctx, directory)
}

func TestStore_losesNothingAfterAFailureOfAnyRead(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const repositoryCount = 2
	source := newFilledCluster(repositoryCount)
	// Each command may fail, but must have done its whole job if it reports success.
	for name, runCommand := range map[string]func(*testing.T, *faultyStore){
		"create": func(t *testing.T, store *faultyStore) {
			time.Sleep(time.Millisecond)
			summary, err := Create(t.Context(), source, store, CreateOptions{Log: discardLog})
			if err == nil && summary.Status == StatusComplete {
				require.EqualValues(t, repositoryCount, summary.RepositoryCount)
			}
		},
		"delete": func(t *testing.T, store *faultyStore) {
			deletion, err := Delete(t.Context(), store, DeleteOptions{KeptCount: 2})
			if err == nil {
				require.Len(t, deletion.Deleted, 1)
			}
		},
		"restore": func(t *testing.T, store *faultyStore) {
			target := newModelCluster()
			report, err := Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
			if err == nil {
				require.Len(t, target.records, repositoryCount-int(report.FailedCount))
			}
			for name, restored := range target.records {
				require.Equal(t, describeLayer(source.layers[listLayers(source.records[name])[0]]), describeLayer(target.layers[restored.Origin.Restored]))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for readCount, hasFailed := int64(0), true; hasFailed; readCount++ {
				store := &faultyStore{memoryStore: newMemoryStore()}
				createBackup(t, source, store.memoryStore, true)
				kept := []*Summary{createBackup(t, source, store.memoryStore, false), createBackup(t, source, store.memoryStore, true)}
				store.remainingReads.Store(readCount)
				runCommand(t, store)
				hasFailed = store.remainingReads.Load() < 0
				require.Subset(t, requireListedBackupsIntact(t, store.memoryStore), kept, "read %d failed", readCount)
			}
		})
	}
}
