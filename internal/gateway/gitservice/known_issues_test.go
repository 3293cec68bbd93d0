package gitservice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/knownbug"
)

// quotaBackend has a repository with the quota maxBytes.
type quotaBackend struct {
	uploadBackend
	maxBytes int64
}

func (b *quotaBackend) Get(context.Context, shardapi.Target) (*model.Repository, error) {
	return &model.Repository{MaxBytes: b.maxBytes}, nil
}

func TestCall_ReceivePack_knownIssueChecksEachConcurrentSpoolAgainstTheWholeQuota(t *testing.T) {
	const uploadCount, packBytes = 4, model.MaxRowPackBytes * 5 / 4
	extents, err := filestore.Open(t.TempDir(), new(transporttest.Cluster).StartNetwork(t, 1), nil)
	require.NoError(t, err)
	defer extents.Close()
	commands := pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprintf("%040d %040d refs/heads/main\x00report-status", 0, 1)))
	body := slices.Concat(commands, []byte("PACK"), make([]byte, packBytes))
	synctest.Test(t, func(t *testing.T) {
		backend := &quotaBackend{uploadBackend{uploaded: make(chan struct{})}, packBytes * 3 / 2}
		var uploads sync.WaitGroup
		for range uploadCount {
			call := admitCall(t, backend, PushWork)
			call.Extents = extents
			uploads.Go(func() {
				assert.NoError(t, call.ReceivePack(t.Context(), testDelivery(false), newInput(body), new(responseRecorder)))
			})
		}
		synctest.Wait()
		spooledBytes := int64(backend.runningCount.Load()) * packBytes // A push of this size starts once its spool is complete.
		close(backend.uploaded)
		uploads.Wait()
		knownbug.ExpectFailure(t, "concurrent uploads together exceed the quota", func(t require.TestingT) { require.LessOrEqual(t, spooledBytes, backend.maxBytes) })
	})
}
