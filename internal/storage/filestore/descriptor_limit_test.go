package filestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
)

func TestAcquire_readsMoreExtentsThanTheDescriptorLimit(t *testing.T) {
	const descriptorLimit = 384
	filetest.SetDescriptorLimit(t, descriptorLimit)
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	for index := range uint64(descriptorLimit) {
		id := model.Stage{Shard: 1, Index: 1000 + index}.NewExtentID(0)
		require.NoError(t, os.Link(store.getPath(testID), store.getPath(id)))
		file, err := store.Acquire(id)
		require.NoError(t, err)
		file.Release()
	}
}
