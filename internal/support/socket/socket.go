// Package socket reads and writes connections with raw system calls. Those on a
// non-blocking descriptor cannot block, and the ordinary path makes the runtime wake its
// monitor thread and hand the processor to another thread.
package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const readBufferBytes = 128 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// Conn buffers the reads of a non-blocking descriptor, and holds the buffer only while
// it has unread bytes. It allows one reader and one writer at a time.
type Conn struct {
	net.Conn
	// stallTimeout, if positive, fails a Write that makes no progress for that long.
	stallTimeout time.Duration
	// delaysAcknowledgments is set if the socket was accepted without TCP_QUICKACK.
	delaysAcknowledgments bool
	// hasUnansweredInput is set between a read and the next write.
	hasUnansweredInput atomic.Bool
	raw                syscall.RawConn
	// readTrap and writeTrap are the numbers of the system calls that transfer bytes.
	readTrap, writeTrap uintptr
	// stallLock, if set, is released before each wait for the peer to read.
	stallLock                Releaser
	sentBytes, receivedBytes atomic.Uint64
	// isBuffering is input != nil, for other goroutines than the reader.
	isBuffering atomic.Bool

	input        *[readBufferBytes]byte
	unread       []byte
	readErr      error
	output       []byte
	isLastOutput bool
	writeErr     error
	hasStalled   atomic.Bool
	// acknowledgedBytes is the kernel's count at the last check of a blocked write.
	acknowledgedBytes uint64
	// waitErr is nil until DisableWaits.
	waitErr atomic.Pointer[error]
	// unsent holds the bytes that TryWrite, which sets keepsUnsent, has left to the next Write.
	unsent      []byte
	keepsUnsent bool
	// The method values are stored to avoid an allocation per call.
	readCallback, writeCallback func(descriptor uintptr) bool
}

// Wrap takes over an open TCP or Unix connection, or a result of JoinPipes.
func Wrap(conn net.Conn) *Conn {
	raw, _ := conn.(syscall.Conn).SyscallConn() // It fails only for a nil connection.
	s := &Conn{Conn: conn, raw: raw, readTrap: unix.SYS_RECVFROM, writeTrap: unix.SYS_SENDTO}
	if _, isPipe := conn.(*pipeConn); isPipe {
		s.readTrap, s.writeTrap = unix.SYS_READ, unix.SYS_WRITE // The runtime ignores SIGPIPE.
	}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s
}

// Releaser is a lock that its holder may keep during a Write that does not block.
type Releaser interface{ Release() }

// WrapClient takes over a connection that was accepted without TCP_QUICKACK.
func WrapClient(conn net.Conn, stallTimeout time.Duration, stallLock Releaser) *Conn {
	s := Wrap(conn)
	s.stallTimeout, s.stallLock, s.delaysAcknowledgments = stallTimeout, stallLock, true
	return s
}

func (s *Conn) Read(output []byte) (int, error) {
	if s.input == nil {
		if err := s.raw.Read(s.readCallback); err != nil {
			return 0, err
		}
		if s.input == nil {
			return 0, s.readErr
		}
	}
	count := copy(output, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		readBuffers.Put(s.input)
		s.input, s.unread = nil, nil
		s.isBuffering.Store(false)
	}
	return count, nil
}

func (s *Conn) tryRead(descriptor uintptr) (done bool) {
	input := readBuffers.Get().(*[readBufferBytes]byte)
	count, errno := transferBytes(s.readTrap, descriptor, input[:], 0)
	if errno == 0 && count > 0 {
		s.input, s.unread = input, input[:count]
		s.isBuffering.Store(true)
		s.receivedBytes.Add(uint64(count))
		s.hasUnansweredInput.Store(s.delaysAcknowledgments)
		return true
	}
	readBuffers.Put(input)
	switch errno {
	case unix.EAGAIN:
		if s.hasUnansweredInput.Swap(false) {
			sendAcknowledgment(descriptor)
		}
		return false
	case 0:
		s.readErr = io.EOF
		if waitErr := s.waitErr.Load(); waitErr != nil {
			s.readErr = *waitErr
		}
	default:
		s.readErr = os.NewSyscallError("read", errno)
	}
	return true
}

// sendAcknowledgment sends a delayed ACK, for which a client with Nagle's algorithm may be waiting.
// The value 2 leaves later ones delayed. A failure costs only time.
func sendAcknowledgment(descriptor uintptr) {
	value := int32(2)
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// WriteLast writes data and ends the output. The FIN shares the last packet.
func (s *Conn) WriteLast(data []byte) error {
	s.isLastOutput = true
	_, err := s.Write(data)
	return err
}

// SetResetOnClose selects whether the peer sees an error instead of EOF after Close, or after
// the death of this process.
func (s *Conn) SetResetOnClose(isEnabled bool) {
	var linger unix.Linger
	if isEnabled {
		linger.Onoff = 1
	}
	_ = s.raw.Control(func(descriptor uintptr) { // Both calls fail only after Close.
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &linger)
	})
}

func (s *Conn) Write(data []byte) (int, error) {
	if unsent := s.unsent; unsent != nil {
		s.unsent = nil
		if _, err := s.Write(unsent); err != nil {
			return 0, err
		}
	}
	s.hasUnansweredInput.Store(false)
	s.output = data
	err := s.writeUntilStalled(s.writeCallback)
	count := len(data) - len(s.output)
	s.output = nil
	s.endStall()
	if err == nil {
		err = s.writeErr
	}
	return count, err
}

func (s *Conn) tryWrite(descriptor uintptr) (done bool) {
	flags := unix.MSG_NOSIGNAL
	if s.isLastOutput {
		flags |= unix.MSG_MORE
	}
	for len(s.output) > 0 {
		count, errno := transferBytes(s.writeTrap, descriptor, s.output[:min(len(s.output), maxWriteBytes)], flags)
		if errno == unix.EAGAIN && s.keepsUnsent {
			s.unsent = bytes.Clone(s.output)
			break
		}
		if errno == unix.EAGAIN {
			s.beginStall()
			return false
		}
		if errno != 0 {
			s.writeErr = os.NewSyscallError("write", errno)
			break
		}
		s.output = s.output[count:]
		s.sentBytes.Add(uint64(count))
	}
	if s.isLastOutput {
		_, _, _ = syscall.RawSyscall(unix.SYS_SHUTDOWN, descriptor, unix.SHUT_WR, 0) // The next read fails too if this does.
	}
	return true
}

// stallCheckCount is how often a blocked write looks for progress within stallTimeout.
const stallCheckCount = 8

// writeUntilStalled is raw.Write. The kernel reports room only once much of its queue is free, which
// can take a slow peer longer than stallTimeout. So any acknowledged byte restarts that timeout.
func (s *Conn) writeUntilStalled(write func(descriptor uintptr) (done bool)) error {
	for idleCheckCount := 0; ; {
		err := s.raw.Write(write)
		if !s.hasStalled.Load() || !errors.Is(err, os.ErrDeadlineExceeded) || s.waitErr.Load() != nil {
			return err
		}
		acknowledgedBytes := s.acknowledgedBytes
		_ = s.raw.Control(s.recordAcknowledgedBytes) // The next write fails too if this does.
		if idleCheckCount++; s.acknowledgedBytes != acknowledgedBytes {
			idleCheckCount = 0
		}
		if idleCheckCount == stallCheckCount {
			return err
		}
		s.endStall()
	}
}

func (s *Conn) recordAcknowledgedBytes(descriptor uintptr) {
	if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		s.acknowledgedBytes = info.Bytes_acked
	}
}

// beginStall precedes a wait for the peer to read.
func (s *Conn) beginStall() {
	if s.stallLock != nil {
		s.stallLock.Release()
	}
	if s.stallTimeout > 0 {
		s.hasStalled.Store(s.SetWriteDeadline(time.Now().Add(s.stallTimeout/stallCheckCount)) == nil)
		s.expireDisabledStall()
	}
}

// DisableWaits ends every present and later wait for the peer of a result of WrapClient. A Read that finds no
// input returns readErr, and a Write that finds no room times out. It is safe for concurrent use and does not block.
func (s *Conn) DisableWaits(readErr error) {
	s.waitErr.Store(&readErr)
	_ = s.raw.Control(func(descriptor uintptr) { // Both calls fail only if the connection has ended.
		_ = unix.Shutdown(int(descriptor), unix.SHUT_RD)
	})
	s.expireDisabledStall()
}

// expireDisabledStall follows each store that sets hasStalled or waitErr, so the later caller sees both.
func (s *Conn) expireDisabledStall() {
	if s.hasStalled.Load() && s.waitErr.Load() != nil {
		_ = s.SetWriteDeadline(time.Now()) // It fails only after Close.
	}
}

func (s *Conn) endStall() {
	if s.hasStalled.Swap(false) {
		_ = s.SetWriteDeadline(time.Time{}) // It fails only after Close.
	}
}

// maxWriteBytes bounds the duration of a raw system call, which cannot be preempted.
const maxWriteBytes = 512 << 10

// transferBytes receives into or sends a prefix of data, which is not empty.
func transferBytes(trap, descriptor uintptr, data []byte, flags int) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(flags), 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// Control calls use with the descriptor, unless the connection is closed.
func (s *Conn) Control(use func(descriptor uintptr)) error { return s.raw.Control(use) }

// GetByteCounts returns the numbers of bytes that were passed to and taken from the kernel. It is safe for concurrent use.
func (s *Conn) GetByteCounts() (sent, received uint64) {
	return s.sentBytes.Load(), s.receivedBytes.Load()
}

// HasUnreadBytes reports whether the kernel holds received bytes.
func (s *Conn) HasUnreadBytes() bool {
	count := 0
	_ = s.raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return count > 0
}

// HasBufferedBytes reports whether the read buffer holds bytes that Read has not returned.
func (s *Conn) HasBufferedBytes() bool { return s.isBuffering.Load() }

// IsClosed reports whether this process has closed the connection.
func (s *Conn) IsClosed() bool { return s.raw.Control(func(uintptr) {}) != nil }

// IsClosedByPeer reports whether the other end has ended its output or reset the connection.
func (s *Conn) IsClosedByPeer() bool { return s.pollEvents(unix.POLLRDHUP) }

// WasReset reports whether the connection has failed, so that nothing more can be sent.
func (s *Conn) WasReset() bool { return s.pollEvents(0) }

// pollEvents reports whether one of events, POLLHUP or POLLERR is pending.
func (s *Conn) pollEvents(events int16) bool {
	readyCount := 0
	_ = s.raw.Control(func(descriptor uintptr) { // The next Read fails too if this does.
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
	})
	return readyCount > 0
}
