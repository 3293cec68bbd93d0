// Package logqueue keeps a blocked log output from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// writeTimeout bounds the wait of a Write for the output.
	writeTimeout   = 100 * time.Millisecond
	maxQueuedBytes = 8 << 20
	// retryInterval separates the writes to a full file system.
	retryInterval = 250 * time.Millisecond
)

var droppedLines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_log_dropped_lines_total", Help: "Log lines that were dropped because the log output was blocked.",
})

// Writer passes lines to an output in order. Unless the output is blocked, Write returns after its
// line has been written, so a crash loses none. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex sync.Mutex
	// queue starts with the line that is being written. A goroutine runs while it is not empty.
	queue       []queuedLine
	queuedBytes int
	// isBlocked is set from the timeout of a Write until the output takes a line.
	isBlocked bool
	// isDiskFull is set, and diskFull closed, from a write to a full file system until queue is empty.
	isDiskFull   bool
	diskFull     chan struct{}
	droppedCount uint64
}

type queuedLine struct {
	data    []byte
	written chan struct{}
}

// NewWriter returns a Writer that queues lines while the file system of output is full. It ignores other errors.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: output, diskFull: make(chan struct{})}
}

// Write never fails. It drops line if maxQueuedBytes are waiting.
func (w *Writer) Write(line []byte) (int, error) {
	if written := w.enqueueLine(line); written != nil {
		w.waitForOutput(written)
	}
	return len(line), nil
}

// enqueueLine returns nil if the caller must not wait.
func (w *Writer) enqueueLine(line []byte) (written chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		droppedLines.Inc()
		w.droppedCount++
		return nil
	}
	written = make(chan struct{})
	w.queue, w.queuedBytes = append(w.queue, queuedLine{bytes.Clone(line), written}), w.queuedBytes+len(line)
	if len(w.queue) == 1 {
		go w.drainQueue(w.queue[0])
	}
	if w.isBlocked {
		return nil
	}
	return written
}

func (w *Writer) waitForOutput(written chan struct{}) {
	select {
	case <-written:
	case <-time.After(writeTimeout):
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isBlocked = len(w.queue) > 0
	}
}

func (w *Writer) drainQueue(line queuedLine) {
	for hasLine := true; hasLine; line, hasLine = w.finishLine() {
		w.writeLine(line.data)
	}
}

func (w *Writer) writeLine(data []byte) {
	for {
		count, err := w.output.Write(data)
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return // Another error may be permanent, and nothing could report it.
		}
		data = data[count:]
		w.markDiskFull()
		time.Sleep(retryInterval)
	}
}

func (w *Writer) markDiskFull() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isDiskFull {
		w.isDiskFull = true
		close(w.diskFull)
	}
}

// finishLine removes the first line of the queue and returns the next.
func (w *Writer) finishLine() (next queuedLine, exists bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.queue[0].written)
	w.queuedBytes -= len(w.queue[0].data)
	w.queue[0], w.queue, w.isBlocked = queuedLine{}, w.queue[1:], false
	if len(w.queue) == 0 {
		if w.isDiskFull {
			w.isDiskFull, w.diskFull = false, make(chan struct{})
		}
		return queuedLine{}, false
	}
	return w.queue[0], true
}

// Flush waits until the output has taken the lines that are queued now. It has no timeout,
// because they can include the audit records of acknowledged changes.
func (w *Writer) Flush() {
	if written, _ := w.getFlushChannels(); written != nil {
		<-written
	}
}

// FlushUnlessDiskIsFull is like Flush, but returns false instead of waiting for free space.
func (w *Writer) FlushUnlessDiskIsFull() bool {
	written, diskFull := w.getFlushChannels()
	if written == nil {
		return true
	}
	select {
	case <-written:
		return true
	case <-diskFull:
		return false
	}
}

// getFlushChannels returns the channel of the last queued line and w.diskFull, or nil if the queue is empty.
func (w *Writer) getFlushChannels() (written, diskFull chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		return nil, nil
	}
	return w.queue[len(w.queue)-1].written, w.diskFull
}

// GetDroppedCount returns the number of lines that Write has dropped.
func (w *Writer) GetDroppedCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}
