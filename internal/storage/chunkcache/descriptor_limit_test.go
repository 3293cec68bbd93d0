package chunkcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
)

func TestCache_evictsFilesBelowTheDescriptorLimit(t *testing.T) {
	const descriptorLimit = 384
	filetest.SetDescriptorLimit(t, descriptorLimit)
	node := startNodes(t, 2)[1]
	for index := range uint64(descriptorLimit) {
		file, err := node.Acquire(model.Extent{ID: model.UploadID{Shard: 1, Index: 1 + index}.NewExtentID(0), Size: 1})
		require.NoError(t, err)
		file.Release()
		node.evictFiles(time.Now())
	}
}
