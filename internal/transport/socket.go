package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket buffers the reads of a non-blocking descriptor, and holds the buffer only while
// it has unread bytes. It issues raw system calls: they cannot block, and the ordinary
// path wakes the runtime's monitor thread. It allows one reader and one writer at a time.
type socket struct {
	net.Conn
	raw syscall.RawConn

	input      *buffer
	inputIndex int
	readErr    error
	output     []byte
	writeErr   error
	// The method values are stored to avoid an allocation per call.
	readCallback, writeCallback func(descriptor uintptr) bool
}

// wrapSocket returns conn itself if it has no descriptor.
func wrapSocket(conn net.Conn) net.Conn {
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{Conn: conn, raw: raw}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s
}

func (s *socket) Read(output []byte) (int, error) {
	if s.input == nil {
		if err := s.raw.Read(s.readCallback); err != nil {
			return 0, err
		}
		if s.input == nil {
			return 0, s.readErr
		}
	}
	count := copy(output, s.input.data[s.inputIndex:])
	s.inputIndex += count
	if s.inputIndex == len(s.input.data) {
		releaseBuffer(s.input)
		s.input, s.inputIndex = nil, 0
	}
	return count, nil
}

func (s *socket) tryRead(descriptor uintptr) (done bool) {
	input := acquireBuffer()
	count, errno := transferBytes(unix.SYS_READ, descriptor, input.data[:pooledBufferBytes])
	if errno == 0 && count > 0 {
		input.data = input.data[:count]
		s.input = input
		return true
	}
	releaseBuffer(input)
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

func (s *socket) Write(data []byte) (int, error) {
	s.output = data
	err := s.raw.Write(s.writeCallback)
	count := len(data) - len(s.output)
	s.output = nil
	if err == nil {
		err = s.writeErr
	}
	return count, err
}

func (s *socket) tryWrite(descriptor uintptr) (done bool) {
	for len(s.output) > 0 {
		count, errno := transferBytes(unix.SYS_WRITE, descriptor, s.output[:min(len(s.output), maxWriteBytes)])
		if errno == unix.EAGAIN {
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

func transferBytes(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// hasUnreadBytes reports whether the kernel holds received bytes.
func (s *socket) hasUnreadBytes() bool {
	count := 0
	_ = s.raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return count > 0
}
