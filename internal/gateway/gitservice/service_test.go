package gitservice

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/status"
)

// slowBackend answers a push after delay, in the virtual time of synctest.
type slowBackend struct {
	shardapi.Backend
	delay time.Duration
	err   error
}

func (b slowBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	<-time.After(b.delay)
	return &model.PushResult{}, b.err
}

type responseRecorder struct {
	bytes.Buffer
	hasBegun bool
}

func (r *responseRecorder) Begin(int64, bool) { r.hasBegun = true }

func (r *responseRecorder) HasBegun() bool { return r.hasBegun }

func (r *responseRecorder) Flush() error { return nil }

// inlineStreamer is created outside of synctest, because its caches keep goroutines.
var inlineStreamer = packstream.New(new(chunkcache.Cache))

// testDelivery is the result of MayBeResent.
type testDelivery bool

func (d testDelivery) MayBeResent() bool { return bool(d) }

func (testDelivery) IdentifyPush(*protocol.PushRequest, *shardapi.PushRequest) {}

// admitCall returns a call with the admin token.
func admitCall(t *testing.T, backend shardapi.Backend, class *WorkClass) *Call {
	service := &Service{Backend: backend, Authority: auth.NewAuthority(nil), Admission: admission.NewController(t.TempDir()), Streamer: inlineStreamer}
	call := new(Call)
	require.NoError(t, service.Authorize(t.Context(), Request{Class: class, Token: auth.DeriveAdminToken(nil), Permission: auth.Push, Subject: "team/app"}, call))
	t.Cleanup(call.Release)
	require.NoError(t, call.Admit(t.Context(), Load{}))
	return call
}

func newInput(body []byte) Input { return Input{Body: bytes.NewReader(body), Size: int64(len(body))} }

func servePush(t *testing.T, backend shardapi.Backend, body []byte) (*responseRecorder, error) {
	response := new(responseRecorder)
	return response, admitCall(t, backend, PushWork).ReceivePack(t.Context(), testDelivery(false), newInput(body), response)
}

func serveFetch(t *testing.T, backend shardapi.Backend, body []byte, encoding string) (*responseRecorder, error) {
	input, response := newInput(body), new(responseRecorder)
	input.Encoding = encoding
	return response, admitCall(t, backend, FetchWork).UploadPack(t.Context(), FetchClient{}, input, response)
}

func encodeDeletions(count int) (body []byte) {
	capabilities := "\x00report-status side-band-64k"
	for i := range count {
		body = pktline.AppendLine(body, fmt.Sprintf("%040d %040d refs/heads/b%d", 1, 0, i), capabilities)
		capabilities = ""
	}
	return pktline.AppendFlush(body)
}

func TestCall_slowPush(t *testing.T) {
	body := encodeDeletions(model.MaxSmallPushBytes / 80)
	keepalives := strings.Repeat(pktline.KeepalivePacket, 2)
	for code, expectedText := range map[status.Code]string{
		"":                    "ok refs/heads/b0",
		status.LimitExceeded:  "unpack reason",
		status.Unavailable:    "\x03the push was not applied: reason",
		status.OutcomeUnknown: "",
		status.Internal:       "",
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := slowBackend{delay: 2*keepaliveInterval + time.Second}
			if code != "" {
				backend.err = status.Errorf(code, "reason")
			}
			response, err := servePush(t, backend, body)
			rest, hasKeepalives := strings.CutPrefix(response.String(), keepalives)
			require.True(t, hasKeepalives, code)
			if expectedText == "" {
				require.Equal(t, code, status.GetCode(err), "the caller must abort the connection")
				require.Empty(t, rest)
				return
			}
			require.NoError(t, err)
			require.Contains(t, rest, expectedText)
			require.True(t, strings.HasSuffix(rest, pktline.FlushPacket), code)
		})
	}
}

func TestCall_showsLimitsInGitOutput(t *testing.T) {
	response, err := servePush(t, nil, encodeDeletions(protocol.MaxPushCommands+1))
	require.NoError(t, err)
	require.Contains(t, response.String(), "\x03the push was not applied")

	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = compressor.Write(make([]byte, protocol.MaxUploadRequestBytes+1))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	response, err = serveFetch(t, nil, compressed.Bytes(), "gzip")
	require.NoError(t, err)
	require.Contains(t, response.String(), "ERR the fetch request exceeds the limit")
}
