package tunnel

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

var processStart = time.Now()

// Stream carries one request of a proxy at a time. One goroutine uses it.
type Stream struct {
	conn   *Conn
	grpc   grpc.ClientStream
	ctx    context.Context
	cancel context.CancelFunc
	// stopCancel detaches cancel from the context of the request.
	stopCancel func() bool
	// isComplete is set after a response that leaves the stream usable.
	isComplete bool
	isFeed     bool
	// wasIdle is set until the first Send of a request that reuses the stream.
	wasIdle    bool
	releasedAt time.Time
	// waitStart is a duration since processStart, or 0 unless the request waits for the node.
	waitStart atomic.Int64
	isMovable atomic.Bool
}

// SetMovable selects whether Conn.CancelMovable fails the request.
func (s *Stream) SetMovable(isMovable bool) { s.isMovable.Store(isMovable) }

// MarkAsFeed declares that long waits are normal, so that they do not count as Activity.LongestWait.
func (s *Stream) MarkAsFeed() { s.isFeed = true }

func (s *Stream) beginWait() {
	if !s.isFeed {
		s.waitStart.Store(int64(time.Since(processStart)))
	}
}

// Send returns io.EOF if the stream has ended. Receive then returns an early response or the reason.
func (s *Stream) Send(frame *Frame) error {
	s.beginWait()
	defer s.waitStart.Store(0)
	err, wasIdle := s.grpc.SendMsg(frame), s.wasIdle
	if s.wasIdle = false; !wasIdle || !errors.Is(err, io.EOF) {
		return err
	}
	// The node has evicted the idle stream, so gRPC has not sent frame.
	replacement, startErr := s.conn.startStream(s.ctx)
	if startErr != nil {
		return err
	}
	_ = s.grpc.RecvMsg(new(Frame)) // Its failure frees the stream.
	s.grpc = replacement
	return s.grpc.SendMsg(frame)
}

// Receive overwrites frame, and reuses the memory of its Data.
func (s *Stream) Receive(frame *Frame) error {
	s.beginWait()
	defer s.waitStart.Store(0)
	err := s.grpc.RecvMsg(frame)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	s.isComplete = err == nil && frame.IsLast && !frame.EndsStream
	return err
}

// Release ends the request, and aborts it unless its response is complete.
func (s *Stream) Release() {
	s.isMovable.Store(false)
	c := s.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.active, s)
	if s.stopCancel() && s.isComplete && s.ctx.Err() == nil && len(c.idle) < maxIdleStreamCount {
		s.releasedAt, c.idle = time.Now(), append(c.idle, s)
	} else {
		s.cancel()
	}
}

// Cancel fails the request. Any goroutine may call it.
func (s *Stream) Cancel() { s.cancel() }
