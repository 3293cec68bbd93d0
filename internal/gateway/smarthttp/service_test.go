package smarthttp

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

	"gitfleet/internal/cluster/transport/transporttest"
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
	header *Header
}

func (r *responseRecorder) Begin(header Header) { r.header = &header }

func (r *responseRecorder) HasBegun() bool { return r.header != nil }

func (r *responseRecorder) Flush() error { return nil }

// inlineStreamer is created outside of synctest, because its caches keep goroutines.
var inlineStreamer = packstream.New(new(chunkcache.Cache))

func serveBody(t *testing.T, backend shardapi.Backend, request Request, body []byte) (*responseRecorder, error) {
	service := Service{Backend: backend, Directory: new(transporttest.Cluster), Authority: auth.NewAuthority(nil), Admission: admission.NewController(t.TempDir()), Streamer: inlineStreamer}
	request.Name, request.Authorization = "team/app", "Bearer "+auth.DeriveAdminToken(nil)
	request.ContentLength, request.Body = int64(len(body)), bytes.NewReader(body)
	response := &responseRecorder{}
	return response, service.Serve(t.Context(), &request, response)
}

func encodeDeletions(count int) (body []byte) {
	capabilities := "\x00report-status side-band-64k"
	for i := range count {
		body = pktline.AppendLine(body, fmt.Sprintf("%040d %040d refs/heads/b%d", 1, 0, i), capabilities)
		capabilities = ""
	}
	return pktline.AppendFlush(body)
}

func TestService_Serve_slowPush(t *testing.T) {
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
			response, err := serveBody(t, backend, Request{Operation: Push}, body)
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

func TestService_Serve_showsLimitsInGitOutput(t *testing.T) {
	response, err := serveBody(t, nil, Request{Operation: Push}, encodeDeletions(protocol.MaxPushCommands+1))
	require.NoError(t, err)
	require.Contains(t, response.String(), "\x03the push was not applied")

	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = compressor.Write(make([]byte, protocol.MaxUploadRequestBytes+1))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	response, err = serveBody(t, nil, Request{Operation: Fetch, ContentEncoding: "gzip"}, compressed.Bytes())
	require.NoError(t, err)
	require.Contains(t, response.String(), "ERR the fetch request exceeds the limit")
}

func TestMatchRoute(t *testing.T) {
	for _, test := range []struct {
		method, path, query string
		operation           Operation
		name                string
	}{
		{"GET", "/a/b.git/info/refs", "service=git-upload-pack", AdvertiseFetch, "a/b"},
		{"GET", "/a/b/info/refs", "service=git-receive-pack", AdvertisePush, "a/b"},
		{"GET", "/a/b.git/info/refs", "", DumbAdvertise, "a/b"},
		{"POST", "/a/b.git//git-upload-pack", "", Fetch, "a/b"},
		{"POST", "/a/b/git-receive-pack", "", Push, "a/b"},
		{"GET", "/v1/repos/info/refs", "service=git-upload-pack", AdvertiseFetch, "v1/repos"},
		{"GET", "/v1/repos/a/info/refs", "", 0, ""},
		{"GET", "/v1/repos/a/git-upload-pack", "", 0, ""},
	} {
		operation, name, ok := MatchRoute(test.method, test.path, test.query)
		require.Equal(t, []any{test.operation, test.name, test.name != ""}, []any{operation, name, ok}, test.path)
	}
}
