package neighbour

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/wait"
)

// slowChunkBytes is the unit in which a slow link moves data.
const slowChunkBytes = 4 << 10

// link is the speed of a client's connections, in each direction.
type link struct {
	// The first burstBytes move at full speed, and the others at bytesPerSecond unless that is 0.
	burstBytes, bytesPerSecond int
}

var (
	fastLink = link{}
	slowLink = link{burstBytes: slowChunkBytes, bytesPerSecond: 20_000}
)

// linkSocket is a connection through a link. It is used by one goroutine.
type linkSocket struct {
	net.Conn
	link
	ctx                      context.Context
	stopClosing              func() bool
	totalBytes               *atomic.Int64
	receivedBytes, sentBytes int
}

// wrapSocket adds the bytes that move to totalBytes, and closes socket when ctx ends.
func (l link) wrapSocket(ctx context.Context, socket net.Conn, totalBytes *atomic.Int64) net.Conn {
	if l.bytesPerSecond > 0 {
		// Otherwise the kernel would receive megabytes ahead of the client. A failure only makes the link faster.
		_ = socket.(*net.TCPConn).SetReadBuffer(64 << 10)
	}
	return &linkSocket{Conn: socket, link: l, ctx: ctx, totalBytes: totalBytes, stopClosing: context.AfterFunc(ctx, func() { socket.Close() })}
}

func (s *linkSocket) countBytes(direction *int, count int) {
	s.totalBytes.Add(int64(count))
	if *direction += count; s.bytesPerSecond > 0 && *direction > s.burstBytes {
		wait.Sleep(s.ctx, time.Duration(count)*time.Second/time.Duration(s.bytesPerSecond))
	}
}

func (s *linkSocket) Read(buffer []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if s.bytesPerSecond > 0 {
		buffer = buffer[:min(len(buffer), slowChunkBytes)]
	}
	count, err := s.Conn.Read(buffer)
	s.countBytes(&s.receivedBytes, count)
	return count, err
}

func (s *linkSocket) Write(data []byte) (written int, err error) {
	chunkBytes := max(len(data), 1)
	if s.bytesPerSecond > 0 {
		chunkBytes = slowChunkBytes
	}
	for chunk := range slices.Chunk(data, chunkBytes) {
		count, err := s.Conn.Write(chunk)
		s.countBytes(&s.sentBytes, count)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *linkSocket) Close() error {
	s.stopClosing()
	return s.Conn.Close()
}
