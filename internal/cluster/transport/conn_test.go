package transport

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

var testMethod = NewMethod[model.Extent, model.Extent](1)

func TestConn_closesOnMalformedInput(t *testing.T) {
	for expected, input := range map[string][]byte{
		"preamble":     []byte("GFRP\x02"),
		"frame kind 0": appendHeader([]byte(preamble), frameHeader{}, 0),
		"the limit is": appendHeader([]byte(preamble), frameHeader{kind: kindMessage}, MaxPayloadBytes+1),
	} {
		local, remote := net.Pipe()
		conn := NewConn(local, NewMux())
		_, err := remote.Write(input)
		require.NoError(t, err)
		<-conn.Done()
		require.ErrorContains(t, context.Cause(conn.lifetime), expected)
	}
}

func TestConn_staysOpenAfterArbitraryPayloads(t *testing.T) {
	mux := NewMux()
	testMethod.Handle(mux, func(_ context.Context, extent *model.Extent) (*model.Extent, error) { return extent, nil })
	propertytest.Check(t, func(t *rapid.T) {
		input := []byte(preamble)
		for _, payload := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "payloads") {
			header := frameHeader{
				kind:     frameKind(rapid.IntRange(int(kindRequest), int(kindPong)).Draw(t, "kind")),
				methodID: rapid.Uint8Max(1).Draw(t, "method"),
				callID:   rapid.Uint64Max(2).Draw(t, "call"),
			}
			input = append(appendHeader(input, header, len(payload)), payload...)
		}
		local, remote := net.Pipe()
		conn := NewConn(local, mux)
		defer conn.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		_, err := remote.Write(appendHeader(input, frameHeader{kind: kindPing}, 0))
		require.NoError(t, err)
		require.True(t, conn.isOpen())
	})
}

func TestConn_fullQueueRefusesCallsAndMessages(t *testing.T) {
	conn := newUnstartedConn(NewMux(), newExecutor())
	defer conn.Close()
	require.True(t, conn.enqueueMessage(make([]byte, maxQueuedBytes), false))
	require.False(t, conn.enqueueMessage(nil, false))
	_, err := testMethod.Call(t.Context(), conn, &model.Extent{})
	require.Equal(t, status.Overloaded, status.GetCode(err))
}

func TestSilenceDetector_lateAnswerRaisesLimitTemporarily(t *testing.T) {
	countTicksToFailure := func(detector silenceDetector) int {
		for !detector.recordTick(false) {
		}
		return detector.silentTicks
	}
	var detector silenceDetector
	require.Equal(t, minSilentTicks, countTicksToFailure(detector))
	for _, received := range []bool{false, false, false, false, true} {
		require.False(t, detector.recordTick(received))
	}
	require.Equal(t, maxSilentTicks, countTicksToFailure(detector))
	for range toleranceTicks {
		detector.recordTick(true)
	}
	require.Equal(t, minSilentTicks, countTicksToFailure(detector))
}
