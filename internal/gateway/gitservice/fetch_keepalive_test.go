package gitservice

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// slowFetchBackend negotiates at once, and plans an empty pack after delay.
type slowFetchBackend struct {
	slowBackend
	negotiated, planned string
	hasSideBand         bool
}

func (b slowFetchBackend) Fetch(_ context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	if call.OmitsPack {
		return &actorapi.FetchResponse{Prefix: []byte(b.negotiated), SideBand: b.hasSideBand}, nil
	}
	<-time.After(b.delay)
	return &actorapi.FetchResponse{Prefix: []byte(b.planned), Plan: &model.Plan{}, SideBand: b.hasSideBand}, b.err
}

func TestCall_UploadPack_slowFetch(t *testing.T) {
	const slowDelay = 5500 * time.Millisecond // Keepalives are due after 3, 4 and 5 s.
	begun := "0008NAK\n" + strings.Repeat(pktline.KeepalivePacket, 3)
	for name, test := range map[string]struct {
		backend        slowFetchBackend
		expectedPrefix string
		expectedCode   status.Code
	}{
		"fast":            {slowFetchBackend{slowBackend{delay: time.Second}, "0008NAK\n", "0008NAK\n", true}, "0008NAK\n0025\x01PACK", ""},
		"slow":            {slowFetchBackend{slowBackend{delay: slowDelay}, "0008NAK\n", "0008NAK\n0006\x02.", true}, begun + "0006\x02.0025\x01PACK", ""},
		"no side band":    {slowFetchBackend{slowBackend{delay: slowDelay}, "0008NAK\n", "0008NAK\n", false}, "0008NAK\nPACK", ""},
		"changed outcome": {slowFetchBackend{slowBackend{delay: slowDelay}, "0008NAK\n", "0008ACK\n", true}, begun + "0040\x03the fetch failed", status.Unavailable},
		"refusal": {
			slowFetchBackend{slowBackend{delay: slowDelay, err: status.Errorf(status.Overloaded, "reason")}, "0008NAK\n", "", true},
			begun + "001e\x03the fetch failed: reason", status.Overloaded,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			response, err := serveFetch(t, test.backend, []byte("0000"), "")
			require.Equal(t, test.expectedCode, status.GetCode(err), name)
			require.True(t, strings.HasPrefix(response.String(), test.expectedPrefix), "%s: %q", name, response)
		})
	}
}
