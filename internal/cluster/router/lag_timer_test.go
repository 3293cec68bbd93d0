package router

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// contentWorker answers the requests of one download.
type contentWorker struct {
	content     []byte
	pinnedQuery string
	// failures answer the next requests.
	failures    []error
	requestURIs []string
	openCount   atomic.Int32
	// nextReadDelay is the duration of the next read of any response.
	nextReadDelay time.Duration
}

type workerBody struct {
	source   io.Reader
	worker   *contentWorker
	isClosed atomic.Bool
}

func (b *workerBody) Read(buffer []byte) (int, error) {
	if b.isClosed.Load() {
		return 0, io.ErrClosedPipe
	}
	time.Sleep(b.worker.nextReadDelay)
	b.worker.nextReadDelay = 0
	return b.source.Read(buffer)
}

func (b *workerBody) Close() error {
	b.isClosed.Store(true)
	b.worker.openCount.Add(-1)
	return nil
}

func (w *contentWorker) sendRequest(_ context.Context, requestURI string) (*http.Response, error) {
	w.requestURIs = append(w.requestURIs, requestURI)
	if len(w.failures) > 0 {
		failure := w.failures[0]
		w.failures = w.failures[1:]
		return nil, failure
	}
	w.openCount.Add(1)
	header := http.Header{actorapi.PinnedQueryHeader: {w.pinnedQuery}}
	return &http.Response{Header: header, ContentLength: -1, Body: &workerBody{source: bytes.NewReader(w.content), worker: w}}, nil
}

// downloadContent reads a response in parts of partBytes, and calls pause after each.
func (w *contentWorker) downloadContent(t *testing.T, partBytes int64, pause func()) ([]byte, error) {
	response, err := openResumingResponse(t.Context(), w.sendRequest, "/archive?ref=main")
	require.NoError(t, err)
	defer response.Body.Close()
	var output bytes.Buffer
	output.Grow(len(w.content) + bytes.MinRead)
	for {
		count, err := io.Copy(&output, io.LimitReader(response.Body, partBytes))
		if count < partBytes || err != nil {
			return output.Bytes(), err
		}
		pause()
	}
}

func TestResumingBody_releasesTheWorkerOfAStalledReader(t *testing.T) {
	refusal, deletion := status.Errorf(status.Overloaded, "refused"), status.Errorf(status.NotFound, "deleted")
	for name, test := range map[string]struct {
		laterContent, expected string
		failures               []error
	}{
		"unchanged": {laterContent: "abc", expected: "abc"},
		"refused":   {laterContent: "abc", expected: "abc", failures: []error{refusal, refusal, refusal, refusal}},
		"changed":   {laterContent: "xyz", expected: "ab"},
		"shorter":   {laterContent: "a", expected: "ab"},
		"deleted":   {laterContent: "abc", expected: "ab", failures: []error{deletion, deletion}},
	} {
		synctest.Test(t, func(t *testing.T) {
			worker := &contentWorker{content: []byte("abc"), pinnedQuery: "ref=1"}
			actual, err := worker.downloadContent(t, 2, func() {
				time.Sleep(minLagLimit + time.Second)
				require.Zero(t, worker.openCount.Load(), name)
				worker.content, worker.failures = []byte(test.laterContent), test.failures
			})
			require.Equal(t, test.expected, string(actual), name)
			require.Equal(t, test.expected == "abc", err == nil, name)
			require.Equal(t, "/archive?ref=1&ref=main", worker.requestURIs[1], name)
		})
	}
}

// The limits are those of journal/design/limiter.md: 10 s, or four times the duration of the last skip if that is longer.
func TestResumingBody_releasesEachResponseAtItsLagLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := &contentWorker{content: []byte("abcde"), pinnedQuery: "ref=1"}
		response, err := openResumingResponse(t.Context(), worker.sendRequest, "/archive?ref=main")
		require.NoError(t, err)
		defer response.Body.Close()
		for index, step := range []struct{ skipDuration, expectedLimit time.Duration }{
			{0, 10 * time.Second},
			{2 * time.Second, 10 * time.Second},
			{7 * time.Second, 28 * time.Second},
			{3 * time.Second, 12 * time.Second},
		} {
			worker.nextReadDelay = step.skipDuration
			actual, err := io.ReadAll(io.LimitReader(response.Body, 1))
			require.NoError(t, err)
			require.Equal(t, worker.content[index:index+1], actual)
			time.Sleep(step.expectedLimit - time.Millisecond)
			require.EqualValues(t, 1, worker.openCount.Load(), "response %d was closed before %v", index, step.expectedLimit)
			time.Sleep(2 * time.Millisecond)
			require.Zero(t, worker.openCount.Load(), "response %d is open after %v", index, step.expectedLimit)
		}
	})
}

func TestResumingBody_repeatsOnlyThePinnedRequestOfASlowReader(t *testing.T) {
	const partBytes, partCount = 1 << 20, 48
	content := bytes.Repeat(filetest.GenerateContent(partBytes+1), partCount)
	for name, test := range map[string]struct {
		pinnedQuery string
		pause       time.Duration
		isRepeated  bool
	}{
		"slow":     {"ref=1", time.Second / 2, true},
		"fast":     {"ref=1", partBytes * time.Second / minReadBytesPerSecond, false},
		"unpinned": {"", time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			worker := &contentWorker{content: content, pinnedQuery: test.pinnedQuery}
			actual, err := worker.downloadContent(t, partBytes, func() { time.Sleep(test.pause) })
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(content, actual), name)
			require.Equal(t, test.isRepeated, len(worker.requestURIs) > 1, name)
		})
	}
}

func TestResumingBody_keepsTheContentWithAnyPauses(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			worker := &contentWorker{content: filetest.GenerateContent(random.IntN(100)), pinnedQuery: "ref=1"}
			actual, err := worker.downloadContent(t, 1+random.Int64N(10), func() { time.Sleep(time.Duration(random.IntN(4)) * minLagLimit / 2) })
			require.NoError(t, err, "seed %d", seed)
			require.True(t, bytes.Equal(worker.content, actual), "seed %d", seed)
			synctest.Wait()
			require.Zero(t, worker.openCount.Load(), "seed %d", seed)
		})
	}
}
