package tunnel_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/proxy/tunnel/tunneltest"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/leaktest"
	"gitfleet/internal/support/propertytest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

func dialNode(t *testing.T, node tunneltest.Node) *tunnel.Conn {
	conn, err := tunnel.Dial(t.Context(), node.Start(t), nil)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn
}

func sendFrames(t *testing.T, conn *tunnel.Conn, frames ...*tunnel.Frame) *tunnel.Stream {
	stream, err := conn.OpenStream(t.Context())
	require.NoError(t, err)
	for _, frame := range frames {
		require.NoError(t, stream.Send(frame))
	}
	return stream
}

func receiveFrame(t *testing.T, stream *tunnel.Stream) *tunnel.Frame {
	frame := new(tunnel.Frame)
	require.NoError(t, stream.Receive(frame))
	return frame
}

func TestExchange_startsOnlyAttemptsThatTheProxyKnows(t *testing.T) {
	conn := dialNode(t, func(exchange *tunnel.Exchange, request *http.Request) {
		for range 3 {
			attempt, err := exchange.StartAttempt(request.Context(), 7)
			fmt.Fprint(exchange, attempt, err, ";")
		}
	})
	stream := sendFrames(t, conn, &tunnel.Frame{Request: &tunnel.RequestHead{Target: "/", Attempt: &model.Attempt{Nonce: 1, BaseIndex: 2}}, IsLast: true})
	defer stream.Release()
	second := receiveFrame(t, stream)
	require.Equal(t, uint64(7), second.Attempt.BaseIndex)
	require.NoError(t, stream.Send(second))
	require.NotNil(t, receiveFrame(t, stream).Attempt)
	require.NoError(t, stream.Send(second))
	require.Equal(t, fmt.Sprintf("{1 2} <nil>;%v <nil>;{0 0} the proxy has not confirmed the attempt;", *second.Attempt), string(receiveFrame(t, stream).Data))
}

func TestServer_servesNoRequestOfAnotherRecovery(t *testing.T) {
	conn := dialNode(t, func(*tunnel.Exchange, *http.Request) {})
	for sentID, expected := range map[string]tunnel.ResponseHead{
		"other": {IsForeign: true}, "known": {StatusCode: http.StatusOK}, "": {StatusCode: http.StatusOK, RecoveryID: "known"},
	} {
		stream := sendFrames(t, conn, &tunnel.Frame{Request: &tunnel.RequestHead{Target: "/", RecoveryID: sentID}, IsLast: true})
		require.EqualExportedValues(t, expected, *receiveFrame(t, stream).Response)
		stream.Release()
	}
}

func TestServer_servesNoRequestWithAnUnknownEarlierRecovery(t *testing.T) {
	head, err := dialNode(t, nil).Probe(t.Context(), &tunnel.RequestHead{RecoveryID: "known", EarlierRecoveryIDs: []string{"other"}})
	require.NoError(t, err)
	require.True(t, head.IsForeign)
}

func TestStream_Send_replacesAnIdleStreamThatTheNodeHasEvicted(t *testing.T) {
	entries := make(chan *connlimit.Entry, 3)
	conn := dialNode(t, func(_ *tunnel.Exchange, request *http.Request) { entries <- connlimit.FromContext(request.Context()) })
	request := &tunnel.Frame{Request: &tunnel.RequestHead{Target: "/"}, IsLast: true}
	other, err := conn.OpenStream(t.Context())
	require.NoError(t, err)
	defer other.Release()
	evicted := sendFrames(t, conn, request)
	receiveFrame(t, evicted)
	evicted.Release()

	receivedBytes := conn.GetReceivedBytes()
	(<-entries).Abort()
	require.Eventually(t, func() bool { return conn.GetReceivedBytes() > receivedBytes }, time.Minute, time.Millisecond)
	require.NoError(t, other.Send(request))
	receiveFrame(t, other) // It follows the end of the evicted stream.

	stream := sendFrames(t, conn, request)
	defer stream.Release()
	require.Equal(t, http.StatusOK, receiveFrame(t, stream).Response.StatusCode)
}

func TestExchange_checksTheLengthOfABody(t *testing.T) {
	conn := dialNode(t, func(exchange *tunnel.Exchange, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		fmt.Fprint(exchange, err == nil && string(body) == "abcd")
	})
	for length := range int64(3) {
		head := &tunnel.RequestHead{Target: "/", ContentLength: 3 + length}
		stream := sendFrames(t, conn, &tunnel.Frame{Request: head, Data: []byte("ab")}, &tunnel.Frame{Data: []byte("cd"), IsLast: true})
		require.Equal(t, fmt.Sprint(length == 1), string(receiveFrame(t, stream).Data))
		stream.Release()
	}
}

func TestExchange_neverCompletesAnAbortedResponse(t *testing.T) {
	conn := dialNode(t, func(exchange *tunnel.Exchange, _ *http.Request) {
		_, _ = exchange.Write(bytes.Repeat([]byte("x"), tunnel.MaxDataBytes+1)) // The test reads the result.
		panic(http.ErrAbortHandler)
	})
	stream := sendFrames(t, conn, &tunnel.Frame{Request: &tunnel.RequestHead{Target: "/"}, IsLast: true})
	defer stream.Release()
	first := receiveFrame(t, stream)
	require.True(t, first.AwaitsRoom && !first.IsLast)
	require.NoError(t, stream.Send(new(tunnel.Frame)))
	require.Error(t, stream.Receive(new(tunnel.Frame)))
}

func TestFrame_UnmarshalMsg_boundsTheMemoryOfADamagedFrame(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		encoded, err := (&tunnel.Frame{Request: &tunnel.RequestHead{Fields: []tunnel.Field{{Name: "Name", Value: "value"}}}, Data: []byte("data")}).MarshalMsg(nil)
		require.NoError(t, err)
		// 0xdd, 0xdf and 0xc6 start an array, a map and bytes with a length of 32 bits.
		damage := append([]byte{rapid.SampledFrom([]byte{0xdd, 0xdf, 0xc6}).Draw(t, "type")}, rapid.SliceOfN(rapid.Byte(), 4, 4).Draw(t, "length")...)
		copy(encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset"):], damage)
		var frame tunnel.Frame
		_, _ = frame.UnmarshalMsg(encoded) // Only the allocations matter.
		require.LessOrEqual(t, cap(frame.Data), tunnel.MaxDataBytes)
		require.True(t, frame.Request == nil || cap(frame.Request.Fields) <= tunnel.MaxDataBytes)
	})
}

func TestExchange_sendsAFeedAtThePaceOfItsClient(t *testing.T) {
	for _, pageBytes := range []int{100, 3 * tunnel.MaxDataBytes} {
		pageCount := 10 * tunnel.MaxDataBytes / pageBytes
		conn := dialNode(t, func(exchange *tunnel.Exchange, _ *http.Request) {
			for range pageCount {
				_ = exchange.FlushError() // The test counts the bytes.
				_, _ = exchange.Write(make([]byte, pageBytes))
			}
		})
		stream := sendFrames(t, conn, &tunnel.Frame{Request: &tunnel.RequestHead{Method: http.MethodGet, Target: "/"}, IsLast: true})
		totalBytes, unconfirmedBytes := 0, 0
		for frame := new(tunnel.Frame); !frame.IsLast; {
			frame = receiveFrame(t, stream)
			totalBytes, unconfirmedBytes = totalBytes+len(frame.Data), unconfirmedBytes+len(frame.Data)
			require.LessOrEqual(t, unconfirmedBytes, tunnel.MaxDataBytes/2)
			if frame.AwaitsRoom {
				unconfirmedBytes = 0
				require.NoError(t, stream.Send(new(tunnel.Frame)))
			}
		}
		require.Equal(t, pageCount*pageBytes, totalBytes)
		stream.Release()
	}
}
