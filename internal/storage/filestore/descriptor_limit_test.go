package filestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
)

func TestAcquire_readsMoreExtentsThanTheDescriptorLimit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const descriptorLimit = 384
	filetest.SetDescriptorLimit(t, descriptorLimit)
	store := startStores(t)[0]
	spool := createSpool(t, store, testContent[:1])
	spool.Finish(nil)
	for index := range uint64(descriptorLimit) {
		id := model.UploadID{Shard: 1, Index: 1000 + index}.NewExtentID(0)
		require.NoError(t, store.Pull(t.Context(), id, spool.Extent()))
		file, err := store.Acquire(id)
		require.NoError(t, err)
		file.Release()
	}
}
