package gitservice

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
)

// uploadBackend stands for an owner, which holds a worker from the start of Push until the upload ends.
type uploadBackend struct {
	shardapi.Backend
	uploaded                chan struct{}
	runningCount, callCount atomic.Int32
}

func (b *uploadBackend) Push(ctx context.Context, _ *shardapi.PushRequest) (*model.PushResult, error) {
	b.callCount.Add(1)
	b.runningCount.Add(1)
	defer b.runningCount.Add(-1)
	select {
	case <-b.uploaded:
		return &model.PushResult{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// uploadPhase sends chunkCount chunks with a pause after each.
type uploadPhase struct {
	chunkCount, chunkBytes int
	pause                  time.Duration
	// expectedRunningCount is the number of pushes on the owner at the end of the phase.
	expectedRunningCount int32
}

func TestCall_ReceivePack_ownerWorksOnAPackOnlyWhileItsClientIsFast(t *testing.T) {
	extents, err := filestore.Open(t.TempDir(), new(transporttest.Cluster).StartNetwork(t, 1), nil)
	require.NoError(t, err)
	defer extents.Close()
	fast := uploadPhase{chunkCount: 3, chunkBytes: 1 << 20, pause: 10 * time.Millisecond, expectedRunningCount: 1}
	for name, test := range map[string]struct {
		phases            []uploadPhase
		expectedCallCount int32
	}{
		"fast":         {[]uploadPhase{fast, fast}, 1},
		"short pause":  {[]uploadPhase{fast, {1, 1, maxLag / 2, 1}, fast}, 1},
		"steady, slow": {[]uploadPhase{{150, 20_000, time.Second, 0}}, 1},
		"stalls":       {[]uploadPhase{fast, {1, 1, 2 * maxLag, 0}, {3, 1 << 20, 0, 0}}, 2},
		"slows down":   {[]uploadPhase{fast, {30, 1000, maxLag / 10, 0}}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &uploadBackend{uploaded: make(chan struct{})}
			call := admitCall(t, backend, PushWork)
			call.Extents = extents
			body, client := io.Pipe()
			go func() {
				defer close(backend.uploaded)
				defer client.Close()
				commands := pktline.AppendLine(nil, fmt.Sprintf("%040d %040d refs/heads/main\x00report-status", 0, 1))
				_, _ = client.Write(append(pktline.AppendFlush(commands), "PACK"...))
				for index, phase := range test.phases {
					for range phase.chunkCount {
						_, _ = client.Write(make([]byte, phase.chunkBytes))
						time.Sleep(phase.pause)
					}
					synctest.Wait()
					assert.Equal(t, phase.expectedRunningCount, backend.runningCount.Load(), "%s, phase %d", name, index)
				}
			}()
			response := &responseRecorder{}
			require.NoError(t, call.ReceivePack(t.Context(), testDelivery(false), Input{Body: body, Size: UnknownSize}, response), name)
			require.Contains(t, response.String(), "ok refs/heads/main", name)
			require.Equal(t, test.expectedCallCount, backend.callCount.Load(), name)
		})
	}
}

func (b *uploadBackend) Get(context.Context, shardapi.Target) (*model.Repository, error) {
	return &model.Repository{MaxBytes: 1 << 30}, nil
}
