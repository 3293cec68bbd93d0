package proxy

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
)

func TestProxy_servesASmallFetchWhileClonesHoldEverySlot(t *testing.T) {
	body := strings.Repeat("x", tunnel.MediumResponseBytes)
	p, url := startInspectableProxy(t, func(exchange *tunnel.Exchange, _ *http.Request) {
		_, _ = io.WriteString(exchange, body) // The client compares the result.
	})
	require.True(t, p.transferSlots.TryAcquire(maxTransferCount))
	_, response := sendPost(t, url+"/a/b.git/git-upload-pack", "request")
	require.True(t, response == body)
	require.True(t, p.mediumSlots.TryAcquire(maxTransferCount))
}

func TestProxy_servesRequestsBesideItsLimitOfFeeds(t *testing.T) {
	url := startProxy(t, func(exchange *tunnel.Exchange, request *http.Request) {
		if request.Method == http.MethodGet && exchange.FlushError() == nil {
			<-request.Context().Done()
		}
	})
	for index := range maxClientConnections + 1 {
		response, err := http.Get(url + "/v1/repos/a/b/events")
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, index < maxClientConnections, response.StatusCode == http.StatusOK, "feed %d", index)
	}
	statusCode, _ := sendPost(t, url+"/a/b.git/git-upload-pack", "request")
	require.Equal(t, http.StatusOK, statusCode)
}

func TestRelay_leavesHalfOfTheSpoolToRequests(t *testing.T) {
	const maxFileBytes = 4 << 20
	p, _ := startInspectableProxy(t, nil)
	budget := newSpoolBudget(t.TempDir(), maxFileBytes)
	response := relay{writer: httptest.NewRecorder(), held: spool{budget: budget}, slots: p.streamingSlots}
	defer response.release()
	response.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK})
	for range 2 * maxFileBytes / tunnel.MaxDataBytes {
		require.NoError(t, response.addFrame(&tunnel.Frame{Data: make([]byte, tunnel.MaxDataBytes)}))
		request := spool{budget: budget}
		_, err := request.Write(make([]byte, maxFileBytes/2))
		require.NoError(t, err)
		request.reset()
	}
}

func TestCall_answerOffer_bypassesTheCacheAfterFailedWriters(t *testing.T) {
	for hasWriteFailed, expectedOfferCount := range map[bool]int{true: 1, false: 2} {
		offer, offered := tunnel.PackOffer{Size: 4}, make(chan chan struct{})
		p, url := startInspectableProxy(t, func(exchange *tunnel.Exchange, _ *http.Request) {
			if !exchange.Head.HasPackCache {
				_, _ = io.WriteString(exchange, "pack") // The client compares the result.
				return
			}
			step := make(chan struct{})
			offered <- step
			<-step
			isCached, err := exchange.OfferPack(offer.Name, offer.Size)
			assert.True(t, isCached, "%v", err)
			close(step)
		})
		responses := make(chan string)
		go func() {
			_, response := sendPost(t, url+"/a/b.git/git-upload-pack", "request")
			responses <- response
		}()
		for range expectedOfferCount {
			step := <-offered
			pack, isWriter := p.packs.acquirePack(offer)
			require.True(t, isWriter)
			step <- struct{}{}
			<-step
			pack.hasWriteFailed = hasWriteFailed
			p.packs.releasePack(pack, false)
			close(pack.ended)
		}
		select {
		case response := <-responses:
			require.Equal(t, "pack", response)
		case <-offered:
			require.Fail(t, "the call has waited for another writer")
		}
	}
}

func TestServeLFS_avoidsANodeOnlyForItsOwnFailure(t *testing.T) {
	for reason, expected := range map[string]outcome{"overloaded": overloaded, "unavailable": unavailable, "outcome_unknown": unavailable} {
		p, _ := startInspectableProxy(t, func(exchange *tunnel.Exchange, _ *http.Request) {
			http.Error(exchange, `{"reason": "`+reason+`"}`, http.StatusTooManyRequests)
		})
		c := p.newCall(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/a/b.git/info/lfs/objects/1", nil), "a/b", false)
		c.relay.isLFS = true
		result, _ := c.transmitRequest()
		require.Equal(t, expected, result, reason)
		c.release()
	}
}
