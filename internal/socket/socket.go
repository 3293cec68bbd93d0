// Package socket reads and writes connections with raw system calls. Those on a
// non-blocking descriptor cannot block, and the ordinary path makes the runtime wake its
// monitor thread and hand the processor to another thread.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/bulk"
)

const readBufferBytes = 128 << 10

// MaxLingerBytes is how much input a server discards, after its last response, before it resets
// the connection.
const MaxLingerBytes = 64 << 20

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// Conn buffers the reads of a non-blocking descriptor, and holds the buffer only while
// it has unread bytes. It allows one reader and one writer at a time.
type Conn struct {
	net.Conn
	// StallTimeout, if positive, fails a Write that makes no progress for that long.
	StallTimeout time.Duration
	raw          syscall.RawConn
	bulkSlot     bulk.Slot

	input      *[readBufferBytes]byte
	unread     []byte
	readErr    error
	output     []byte
	writeErr   error
	hasStalled bool
	// The method values are stored to avoid an allocation per call.
	readCallback, writeCallback func(descriptor uintptr) bool
}

// Wrap takes over an open TCP or Unix connection.
func Wrap(conn net.Conn) *Conn {
	raw, _ := conn.(syscall.Conn).SyscallConn() // It fails only for a nil connection.
	s := &Conn{Conn: conn, raw: raw}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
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
	}
	return count, nil
}

func (s *Conn) tryRead(descriptor uintptr) (done bool) {
	input := readBuffers.Get().(*[readBufferBytes]byte)
	count, errno := Receive(descriptor, input[:])
	if errno == 0 && count > 0 {
		s.input, s.unread = input, input[:count]
		return true
	}
	readBuffers.Put(input)
	switch errno {
	case unix.EAGAIN:
		return false
	case 0:
		s.readErr = io.EOF
	default:
		s.readErr = os.NewSyscallError("read", errno)
	}
	return true
}

func (s *Conn) Write(data []byte) (int, error) {
	s.output = data
	err := s.raw.Write(s.writeCallback)
	count := len(data) - len(s.output)
	s.output = nil
	if s.hasStalled {
		s.hasStalled = false
		_ = s.SetWriteDeadline(time.Time{}) // It fails only after Close.
	}
	if err == nil {
		err = s.writeErr
	}
	return count, err
}

func (s *Conn) tryWrite(descriptor uintptr) (done bool) {
	for len(s.output) > 0 {
		count, errno := Send(descriptor, s.output, 0)
		if errno == unix.EAGAIN {
			s.bulkSlot.Release()
			if s.StallTimeout > 0 {
				s.hasStalled = s.SetWriteDeadline(time.Now().Add(s.StallTimeout)) == nil
			}
			return false
		}
		if errno != 0 {
			s.writeErr = os.NewSyscallError("write", errno)
			break
		}
		s.output = s.output[count:]
	}
	return true
}

// maxWriteBytes bounds the duration of a raw system call, which cannot be preempted.
const maxWriteBytes = 512 << 10

// Receive reads from a non-blocking socket into buffer, which is not empty.
func Receive(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// Send writes a prefix of data, which is not empty, to a non-blocking socket.
func Send(descriptor uintptr, data []byte, flags int) (int, syscall.Errno) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data[:min(len(data), maxWriteBytes)], flags|unix.MSG_NOSIGNAL)
}

func transferBytes(trap, descriptor uintptr, data []byte, flags int) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(flags), 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// GetBulkSlot implements bulk.Writer.
func (s *Conn) GetBulkSlot() *bulk.Slot { return &s.bulkSlot }

// Control calls use with the descriptor, unless the connection is closed.
func (s *Conn) Control(use func(descriptor uintptr)) error { return s.raw.Control(use) }

// HasUnreadBytes reports whether the kernel holds received bytes.
func (s *Conn) HasUnreadBytes() bool {
	count := 0
	_ = s.raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return count > 0
}
