package proxy

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"pgregory.net/rapid"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/leaktest"
	"gitfleet/internal/support/propertytest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// addBody passes body to r in random frames. Some are keepalives, and some arrive after maxHoldTime.
func addBody(t *rapid.T, r *relay, body []byte) error {
	for len(body) > 0 {
		count := rapid.IntRange(0, len(body)).Draw(t, "count")
		frame := &tunnel.Frame{Data: slices.Clone(body[:count])}
		switch rapid.IntRange(0, 5).Draw(t, "kind") {
		case 0:
			frame.Data, frame.IsFlushed = append(frame.Data, pktline.KeepalivePacket...), r.head.StatusCode == http.StatusOK
		case 1:
			r.startedAt = time.Now().Add(-maxHoldTime)
		}
		if err := r.addFrame(frame); err != nil {
			return err
		}
		body = body[count:]
	}
	return nil
}

func TestRelay_sendsExactlyTheLastResponseOrFails(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		recorder, budget := httptest.NewRecorder(), newSpoolBudget("", 1<<20)
		r := &relay{writer: recorder, isGit: true, held: spool{budget: budget}, slots: semaphore.NewWeighted(rapid.Int64Range(0, 1).Draw(t, "slots"))}
		defer r.release()
		var err error
		var statusCode int
		var body []byte
		isAlwaysEqual := true
		for index := range rapid.IntRange(1, 4).Draw(t, "transmissions") {
			previousStatusCode, previousBody := statusCode, body
			statusCode = rapid.SampledFrom([]int{200, 200, 200, 404}).Draw(t, "status")
			body = []byte(rapid.SampledFrom([]string{"", "abc", "abcdefgh", "abcdefgh", "abXdefgh"}).Draw(t, "body"))
			if index > 0 {
				isAlwaysEqual = isAlwaysEqual && statusCode == previousStatusCode && bytes.Equal(body, previousBody)
			}
			r.discardResponse()
			r.beginResponse(&tunnel.ResponseHead{StatusCode: statusCode})
			if err = addBody(t, r, body[:rapid.IntRange(0, len(body)).Draw(t, "interruption")]); err != nil {
				break
			}
		}
		if err == nil {
			r.beginResponse(&tunnel.ResponseHead{StatusCode: statusCode})
			err = addBody(t, r, body)
		}
		if err == nil {
			err = r.finishResponse()
		}
		if err != nil {
			require.False(t, isAlwaysEqual, "an identical response must continue the sent part: %v", err)
			return
		}
		require.Equal(t, statusCode, recorder.Code)
		require.Equal(t, string(body), string(bytes.ReplaceAll(recorder.Body.Bytes(), []byte(pktline.KeepalivePacket), nil)))
	})
}

func TestRelay_refusesToContinueWithOtherBytes(t *testing.T) {
	r := &relay{writer: httptest.NewRecorder(), held: spool{budget: newSpoolBudget("", 0)}}
	r.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK})
	require.NoError(t, r.addFrame(&tunnel.Frame{Data: []byte("abc"), IsFlushed: true}))
	r.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK})
	require.ErrorIs(t, r.addFrame(&tunnel.Frame{Data: []byte("aXcdef")}), errResponseChanged)
}

func TestRelay_refusesToContinueAnotherRepresentationWithEqualBytes(t *testing.T) {
	for _, name := range []string{"Etag", "ETag", "Content-Range", "Content-Disposition", api.RequestIDHeader} {
		r := &relay{writer: httptest.NewRecorder(), held: spool{budget: newSpoolBudget("", 0)}}
		r.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK, Fields: []tunnel.Field{{Name: name, Value: "old"}}})
		require.NoError(t, r.addFrame(&tunnel.Frame{Data: []byte("abc"), IsFlushed: true}))
		r.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK, Fields: []tunnel.Field{{Name: name, Value: "new"}}})
		err := r.addFrame(&tunnel.Frame{Data: []byte("abcdef")})
		require.Equal(t, name != api.RequestIDHeader, errors.Is(err, errResponseChanged), name)
	}
}
