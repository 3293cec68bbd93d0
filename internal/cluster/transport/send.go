package transport

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/threads"
)

const (
	// maxDirectWriteBytes bounds the time for which a sender encrypts and copies.
	maxDirectWriteBytes = 32 << 10
	// A connection whose frames follow each other within busyFrameGap on average is busy: its writer
	// goroutine can put several into one system call. See journal/design/thread-count.md.
	busyFrameGap = 200 * time.Microsecond
	// frameGapSampleCount is the number of frames over which their gaps are averaged.
	frameGapSampleCount = 8
)

// sendState decides who writes the queue of a Conn. Conn.mutex guards it.
type sendState struct {
	// isWriting is set while a sender or the writer goroutine owns the stream's output, and before start.
	isWriting bool
	// isInWrite is set while the writer goroutine may wait for the peer.
	isInWrite atomic.Bool
	// hasOldQueue is set by the watchdog if frames await the writer goroutine, and cleared when that takes them.
	hasOldQueue     bool
	lastFrameTime   time.Time
	averageFrameGap time.Duration
}

func (s *sendState) recordFrame() (isBusy bool) {
	now := time.Now()
	gap := min(now.Sub(s.lastFrameTime), frameGapSampleCount*busyFrameGap)
	s.lastFrameTime = now
	s.averageFrameGap += (gap - s.averageFrameGap) / frameGapSampleCount
	return s.averageFrameGap < busyFrameGap || threads.HasBacklog()
}

// flushAndUnlock releases the mutex and has the queued frames sent. It does not block. The caller
// writes a short queue itself unless the connection is busy, which saves waking another goroutine.
func (c *Conn) flushAndUnlock() {
	if c.queue == nil {
		c.mutex.Unlock()
		return
	}
	isBusy := c.recordFrame()
	if c.isWriting {
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	stream, canTry := c.stream.(socket.TryWriter)
	if isBusy || !canTry || len(c.queue.data) > maxDirectWriteBytes {
		c.mutex.Unlock()
		c.writerSignal.Notify()
		return
	}
	batch := c.takeQueueAndUnlock()
	isSent, err := stream.TryWrite(batch.data)
	releaseBuffer(batch)
	switch {
	case err != nil:
		go c.closeWithCause(err) // Closing a socket waits for its reader.
	case isSent:
		c.endWrite()
	default:
		c.writerSignal.Notify()
	}
}

// IsDelayingPeer reports whether a connection on pipes waits for this process: its input has unread
// bytes, or the peer has emptied the output pipe while frames are still unsent.
func (c *Conn) IsDelayingPeer() bool {
	c.mutex.Lock()
	stream, isSocket := c.stream.(*socket.Conn)
	isWriting := c.isWriting
	c.mutex.Unlock()
	return isSocket && (stream.HasUnreadBytes() || stream.HasBufferedBytes() || isWriting && stream.IsOutputPipeEmpty())
}

// takeQueueAndUnlock returns an empty buffer if no frame is queued.
func (c *Conn) takeQueueAndUnlock() *buffer {
	batch := c.openQueueLocked()
	c.queue, c.hasOldQueue = nil, false
	c.queueEmptied.Broadcast()
	c.mutex.Unlock()
	writtenBatches.Inc()
	writtenBytes.Add(float64(len(batch.data)))
	if c.watchdog != nil {
		peerWrittenBytes.Add(float64(len(batch.data)))
	}
	return batch
}

// endWrite leaves the frames that were queued during a write to the writer goroutine.
func (c *Conn) endWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting = c.queue != nil
	if c.isWriting {
		c.writerSignal.Notify()
	}
}

// writeFrames is the writer goroutine. Each signal passes it the ownership of the output, or follows the end of c.lifetime.
func (c *Conn) writeFrames() error {
	for <-c.writerSignal; c.isOpen(); <-c.writerSignal {
		// Runnable goroutines add their frames to this batch first.
		runtime.Gosched()
		c.mutex.Lock()
		batch := c.takeQueueAndUnlock()
		c.isInWrite.Store(true)
		_, err := c.stream.Write(batch.data)
		c.isInWrite.Store(false)
		releaseBuffer(batch)
		if err != nil {
			return err
		}
		c.endWrite()
	}
	return net.ErrClosed
}
