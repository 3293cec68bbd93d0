package packstream

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stallTimeout is the time that a client has to accept one buffer or frame.
const stallTimeout = time.Minute

// SocketWriter is a response writer that permits writes directly to its connection.
type SocketWriter interface {
	// FlushToSocket writes all buffered bytes and returns the connection, to which the
	// caller then writes exactly byteCount bytes of the body. It returns nil, and has no
	// effect, if the body needs encryption or framing. The caller sets the write deadline.
	FlushToSocket(byteCount int64) (*net.TCPConn, error)
}

// socket is a corked connection, on which a frame header shares a packet with file data.
type socket struct {
	conn        *net.TCPConn
	raw         syscall.RawConn
	lastRenewal time.Time
}

// attachSocket switches a large response to the writer's connection, if it has one.
func (o *output) attachSocket(byteCount int64) error {
	provider, ok := o.writer.(SocketWriter)
	if !ok || byteCount < bufferBytes {
		return nil
	}
	conn, err := provider.FlushToSocket(byteCount)
	if conn == nil || err != nil {
		return err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	o.socket = &socket{conn: conn, raw: raw}
	o.writer = o.socket
	o.socket.setCork(1)
	return nil
}

// setCork ignores errors: they mean a closed connection, which a write reports.
func (s *socket) setCork(value int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
	})
}

func (s *socket) release() { s.setCork(0) }

func (s *socket) renewDeadline() {
	if time.Since(s.lastRenewal) > time.Second {
		s.lastRenewal = time.Now()
		_ = s.conn.SetWriteDeadline(s.lastRenewal.Add(stallTimeout)) // The write reports a closed connection.
	}
}

func (s *socket) Write(data []byte) (int, error) {
	s.renewDeadline()
	return s.conn.Write(data)
}

// sendFile passes an explicit offset, so concurrent streams can share file.
func (s *socket) sendFile(file *os.File, offset int64, length int) error {
	s.renewDeadline()
	var sendErr error
	err := s.raw.Write(func(descriptor uintptr) (done bool) {
		for length > 0 && sendErr == nil {
			count, err := unix.Sendfile(int(descriptor), int(file.Fd()), &offset, length)
			switch {
			case errors.Is(err, unix.EAGAIN):
				return false
			case errors.Is(err, unix.EINTR):
			case count <= 0:
				sendErr = os.NewSyscallError("sendfile", cmp.Or(err, io.ErrUnexpectedEOF))
			default:
				length -= count
			}
		}
		return true
	})
	return cmp.Or(err, sendErr)
}
