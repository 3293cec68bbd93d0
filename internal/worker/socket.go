package worker

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/socket"
)

// A node reaches its workers only through pipes and socket pairs. They have no name in the file
// system, so no other local user can connect and no path length limit applies.

// sharedPipeBytes is twice the default, at which the pipes of all workers stay within fs.pipe-user-pages-soft.
const sharedPipeBytes = 128 << 10

// newCallPipes returns a connection and the files of its other end.
func newCallPipes(isExclusive bool) (local net.Conn, remoteInput, remoteOutput *os.File, err error) {
	remoteInput, localOutput, err := os.Pipe()
	if err != nil {
		return nil, nil, nil, err
	}
	localInput, remoteOutput, err := os.Pipe()
	if err != nil {
		return nil, nil, nil, errors.Join(err, remoteInput.Close(), localOutput.Close())
	}
	if !isExclusive {
		for _, pipe := range []*os.File{remoteInput, remoteOutput} {
			_, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, sharedPipeBytes) // A failure costs only time.
		}
	}
	return socket.JoinPipes(localInput, localOutput), remoteInput, remoteOutput, nil
}

// openCallPipes returns a worker's end of newCallPipes.
func openCallPipes() (net.Conn, error) {
	err := errors.Join(unix.SetNonblock(callInputDescriptor, true), unix.SetNonblock(callOutputDescriptor, true))
	if err != nil {
		return nil, fmt.Errorf("open the pipes to the node: %w", err)
	}
	return socket.JoinPipes(os.NewFile(callInputDescriptor, "call input"), os.NewFile(callOutputDescriptor, "call output")), nil
}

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
