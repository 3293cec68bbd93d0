package worker

import (
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A node reaches its workers only through socket pairs. They have no name in the file
// system, so no other local user can connect and no path length limit applies.

// newSocketPair returns a connection and the file of its other end.
func newSocketPair() (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	remote := os.NewFile(uintptr(descriptors[1]), "worker")
	local, err := openSocket(os.NewFile(uintptr(descriptors[0]), "node"))
	if err != nil {
		remote.Close()
		return nil, nil, err
	}
	return local, remote, nil
}

// openSocket converts file, which it closes, to a connection.
func openSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// dialSocket returns a new connection to the socketListener at the other end of listener.
func dialSocket(listener *net.UnixConn) (net.Conn, error) {
	local, remote, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	if _, _, err := listener.WriteMsgUnix([]byte{0}, unix.UnixRights(int(remote.Fd())), nil); err != nil {
		local.Close()
		return nil, err
	}
	return local, nil
}

// socketListener accepts the connections that dialSocket sends.
type socketListener struct{ *net.UnixConn }

func (l socketListener) Accept() (net.Conn, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, controlSize, _, _, err := l.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlSize]); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return openSocket(os.NewFile(uintptr(descriptors[0]), "node"))
		}
	}
	return nil, fmt.Errorf("control message of %d bytes does not contain one descriptor", controlSize)
}

func (l socketListener) Addr() net.Addr { return l.LocalAddr() }
