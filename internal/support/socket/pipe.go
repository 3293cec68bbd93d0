package socket

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// JoinPipes returns a connection that takes over the non-blocking ends of two pipes.
//
// The runtime polls each descriptor for both directions. Reading from a Unix socket makes its other end
// writable, and so wakes the process that has just sent the message. A pipe does that only if it was full.
func JoinPipes(input, output *os.File) net.Conn { return &pipeConn{File: input, output: output} }

// pipeConn reads from the embedded file.
type pipeConn struct {
	*os.File
	output *os.File
}

func (c *pipeConn) Write(data []byte) (int, error) { return c.output.Write(data) }

func (c *pipeConn) Close() error { return errors.Join(c.File.Close(), c.output.Close()) }

func (*pipeConn) LocalAddr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

func (c *pipeConn) RemoteAddr() net.Addr { return c.LocalAddr() }

func (c *pipeConn) SetWriteDeadline(deadline time.Time) error {
	return c.output.SetWriteDeadline(deadline)
}

func (c *pipeConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *pipeConn) SyscallConn() (syscall.RawConn, error) {
	input, inputErr := c.File.SyscallConn()
	output, outputErr := c.output.SyscallConn()
	return rawPipes{RawConn: input, output: output}, errors.Join(inputErr, outputErr)
}

// IsOutputPipeEmpty reports whether s wraps a result of JoinPipes whose peer has read every written byte.
func (s *Conn) IsOutputPipeEmpty() (isEmpty bool) {
	if pipes, isPipe := s.raw.(rawPipes); isPipe {
		_ = pipes.output.Control(func(descriptor uintptr) { // It fails only after Close.
			unreadCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
			isEmpty = err == nil && unreadCount == 0
		})
	}
	return isEmpty
}

type rawPipes struct {
	syscall.RawConn
	output syscall.RawConn
}

func (r rawPipes) Write(write func(descriptor uintptr) bool) error { return r.output.Write(write) }
