package smarthttp

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

type fixedBackend struct {
	shardapi.Backend
	result model.PushResult
	err    error
}

func (b fixedBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	return &b.result, b.err
}

func TestService_Serve_possibleCopyHasNoDefiniteFailure(t *testing.T) {
	original := encodeDeletions(2)
	marked := pktline.AppendFlush(pktline.AppendLine(nil, strings.Repeat("1", 40), " ", strings.Repeat("0", 40), " refs/heads/b0", resendMarker, " side-band-64k"))
	first := Request{Operation: Push, UserAgent: "git/2.39.5", StartsConnection: true}
	later := Request{Operation: Push, UserAgent: "git/2.39.5"}
	for _, backend := range []fixedBackend{
		{result: model.PushResult{Rejections: []string{protocol.StaleReason}}},
		{result: model.PushResult{UnpackError: "reason"}},
		{err: status.Errorf(status.Overloaded, "reason")},
		{err: status.Errorf(status.NotFound, "reason")},
	} {
		response, err := serveBody(t, backend, first, marked)
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
		require.Contains(t, response.String(), "\x02git sent this push on a second connection")
		require.NotContains(t, response.String(), "ng refs")

		_, err = serveBody(t, backend, first, original)
		require.Equal(t, backend.err, err)
		_, err = serveBody(t, backend, later, marked)
		require.Equal(t, backend.err, err)
	}
	response, err := serveBody(t, fixedBackend{}, first, marked)
	require.NoError(t, err)
	require.Contains(t, response.String(), "ok refs/heads/b0")

	// The token is checked before the body is read.
	first.Body, first.ContentLength = bytes.NewReader(marked), int64(len(marked))
	require.Equal(t, status.OutcomeUnknown, status.GetCode(new(Service).Serve(t.Context(), &first, &responseRecorder{})))
}

func TestResendDetector_findsOnlyMarkerAtFirstNUL(t *testing.T) {
	parts := rapid.SampledFrom([]string{"shallow", "\x00", resendMarker, "\x00 report-status", "-v2", " "})
	propertytest.Check(t, func(t *rapid.T) {
		body := strings.Join(rapid.SliceOfN(parts, 0, 6).Draw(t, "parts"), "")
		detector := &resendDetector{body: strings.NewReader(body)}
		var read []byte
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 30), 0, 5).Draw(t, "readSizes") {
			buffer := make([]byte, size)
			count, _ := io.ReadFull(detector, buffer)
			read = slices.Concat(read, buffer[:count])
		}
		require.True(t, strings.HasPrefix(body, string(read)))
		index := strings.IndexByte(body, 0)
		require.Equal(t, index >= 0 && strings.HasPrefix(body[index:], resendMarker), detector.hasMarker())
	})
}

func TestEchoesResendMarker(t *testing.T) {
	for userAgent, expected := range map[string]bool{
		"git/2.29.0": true, "git/2.39.5 (Apple Git-154)": true, "git/3.0.0": true,
		"git/2.28.1": false, "git/2.0 (libgit2 1.9.7)": false, "git/dulwich/1.2.0": false, "go-git/5.x": false, "2.39.5": false, "": false,
	} {
		require.Equal(t, expected, echoesResendMarker(userAgent), userAgent)
	}
}
