package filestore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/prerequisite"
)

// deadlineRecorder accepts the write deadlines that chunkfile.NewHandler sets.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestPull_storesTheWholeExtentOrNothingWhereverItsStreamIsDamaged(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const frameBytes = 8 + chunkBytes
	content := testContent[:chunkBytes+100]
	for name, damage := range map[string]func(stream []byte, offset int) []byte{
		"truncated": func(stream []byte, offset int) []byte { return stream[:offset] },
		"flipped bit": func(stream []byte, offset int) []byte {
			stream[offset] ^= 1
			return stream
		},
	} {
		// The offsets are in the length, the checksum and the data of both frames.
		for _, offset := range []int{0, 3, 4, 8, frameBytes - 1, frameBytes, frameBytes + 3, frameBytes + 4, frameBytes + 107} {
			t.Run(fmt.Sprint(name, " at ", offset), func(t *testing.T) {
				t.Parallel()
				cluster := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}
				store, err := Open(t.TempDir(), cluster.StartNetwork(t, 1), cluster)
				require.NoError(t, err)
				t.Cleanup(store.Close)
				spool := createSpool(t, store, content)
				spool.Finish(nil)
				serveSpool := chunkfile.NewHandler(func(_ chunkfile.Request, send chunkfile.SendFunc) error { return send(spool.file, "spool") })
				var wasDamaged atomic.Bool
				cluster.StartNetwork(t, 2).HandleHTTP("GET "+chunksPath, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
					recorder := deadlineRecorder{httptest.NewRecorder()}
					serveSpool.ServeHTTP(recorder, request)
					stream := recorder.Body.Bytes()
					if !wasDamaged.Swap(true) {
						stream = damage(stream, offset)
					}
					_, _ = w.Write(stream) // The receiver may have closed the connection.
				}))
				require.Eventually(t, func() bool {
					err := store.Pull(t.Context(), testID, model.Extent{ID: testID, Size: model.UnknownSize})
					assert.Equal(t, err == nil, store.Has(testID))
					return err == nil
				}, time.Minute, time.Millisecond)
				require.True(t, wasDamaged.Load())
				require.True(t, hasContent(store, content))
			})
		}
	}
}
