package transport

import (
	"context"
	"net"
	"net/http"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/socket"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore stallDetector

// A TCP proxy can acknowledge bytes that it never forwards. The caller of a stream therefore compares the byte
// counts of both ends, on the frame connection. That tells a stalled path from a slow handler or reader.

// maxStalledPollCount matches the time after which socket.Conn.CloseWhenUnacknowledged ends a connection.
const maxStalledPollCount = 8

var (
	getStreamCountsMethod = NewMethod[streamID, streamCounts](172)
	resetStreamMethod     = NewMethod[streamID, msgp.Raw](173)
)

// streamID is equal at both ends of a stream connection, also behind a proxy or relay.
type streamID struct {
	KeyingMaterial string `msg:"k"`
}

// streamCounts describes one end of a stream connection.
type streamCounts struct {
	SentBytes      uint64 `msg:"s"`
	ReceivedBytes  uint64 `msg:"r"`
	HasUnreadBytes bool   `msg:"u"`
	// IsClosed is also set for a connection whose handshake has not ended.
	IsClosed bool `msg:"c"`
}

func getStreamID(stream *socket.SecureConn) streamID {
	const idBytes = 16
	state := stream.ConnectionState()
	material, _ := state.ExportKeyingMaterial("gitfleet stream id", nil, idBytes) // It never fails after a TLS 1.3 handshake.
	return streamID{string(material)}
}

func getStreamCounts(stream *socket.SecureConn) streamCounts {
	sent, received := stream.GetSocket().GetByteCounts()
	return streamCounts{SentBytes: sent, ReceivedBytes: received, HasUnreadBytes: stream.GetSocket().HasUnreadBytes()}
}

// isAwaiting reports whether this end has read all of its input, but not all that sender has written.
func (c streamCounts) isAwaiting(sender streamCounts) bool {
	return !c.HasUnreadBytes && !c.IsClosed && (sender.IsClosed || sender.SentBytes > c.ReceivedBytes)
}

// trackConnection implements http.Server.ConnState.
func (s *streamService) trackConnection(conn net.Conn, state http.ConnState) {
	if stream, isRemote := conn.(*socket.SecureConn); isRemote && state == http.StateNew {
		s.accepted.Store(getStreamID(stream), stream)
	} else if isRemote && state == http.StateClosed {
		s.accepted.Delete(getStreamID(stream))
	}
}

func (s *streamService) handleGetStreamCounts(_ context.Context, id *streamID) (*streamCounts, error) {
	stream, found := s.accepted.Load(*id)
	if !found {
		return &streamCounts{IsClosed: true}, nil
	}
	return new(getStreamCounts(stream.(*socket.SecureConn))), nil
}

func (s *streamService) handleResetStream(_ context.Context, id *streamID) (*msgp.Raw, error) {
	if stream, found := s.accepted.Load(*id); found {
		resetStream(stream.(*socket.SecureConn))
	}
	return &msgp.Raw{}, nil
}

func resetStream(stream *socket.SecureConn) {
	stream.GetSocket().SetResetOnClose(true)
	stream.Close()
}

// stallDetector counts the consecutive polls at which bytes were in transit and none had arrived.
type stallDetector struct {
	receivedBytes    uint64
	stalledPollCount int
}

// recordPoll reports whether the connection has failed.
func (d *stallDetector) recordPoll(local, remote streamCounts) (hasFailed bool) {
	receivedBytes := local.ReceivedBytes + remote.ReceivedBytes
	if receivedBytes != d.receivedBytes || !local.isAwaiting(remote) && !remote.isAwaiting(local) {
		*d = stallDetector{receivedBytes: receivedBytes}
		return false
	}
	d.stalledPollCount++
	return d.stalledPollCount%maxStalledPollCount == 0 // A retry may have moved the request to a connection with equal counts.
}

// closeIfStalled polls the other end of stream through frames. Input that this process has buffered stays readable.
func (s *streamService) closeIfStalled(ctx context.Context, frames *Conn, stream *socket.SecureConn, detector *stallDetector) {
	id := getStreamID(stream)
	remote, err := getStreamCountsMethod.Call(ctx, frames, &id)
	if err == nil && detector.recordPoll(getStreamCounts(stream), *remote) {
		s.client.CloseIdleConnections() // A retry must not take one with the same fault.
		resetStream(stream)
		// The stalled path does not deliver the reset, and a handler that is blocked in Write holds its worker.
		_, _ = resetStreamMethod.Call(context.WithoutCancel(ctx), frames, &id) // serveStream handles a timeout of frames.
	}
}

// resetIfClosed follows an abandoned request. If that has closed stream, a stalled path does not tell the handler.
// An open stream is idle or carries another request.
func resetIfClosed(frames *Conn, stream *socket.SecureConn) {
	if stream.GetSocket().IsClosed() {
		_, _ = resetStreamMethod.Call(context.Background(), frames, new(getStreamID(stream))) // serveStream handles a timeout of frames.
	}
}
