package faults

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// unknownNode is the source of a connection whose process has closed it.
const unknownNode = -1

// partition reports whether bytes from one node index to another are held back.
type partition func(from, to int) bool

// network relays the traffic between nodes through one proxy for each node. As TCP does across
// a real partition, it holds bytes back and delivers them late, without closing connections.
type network struct {
	mutex   sync.Mutex
	changed *sync.Cond
	isCut   partition
	// isReset closes a connection instead of holding its bytes.
	isReset bool
	// isByDialer applies isCut to the node that dialed and the one that accepted, like a firewall.
	isByDialer bool
	// admitConnection, if set, runs for each new connection, which is closed if it returns false.
	admitConnection atomic.Pointer[func() bool]
	// nodeIndexes is indexed by process id.
	nodeIndexes sync.Map
}

func newNetwork(t *testing.T) *network {
	n := new(network)
	n.changed = sync.NewCond(&n.mutex)
	t.Cleanup(func() { n.setPartition(nil) })
	return n
}

// setPartition replaces the partition. nil heals it.
func (n *network) setPartition(isCut partition) { n.setFault(isCut, false) }

func (n *network) setFault(isCut partition, isReset bool) { n.replaceFault(isCut, isReset, false) }

func (n *network) replaceFault(isCut partition, isReset, isByDialer bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut, n.isReset, n.isByDialer = isCut, isReset, isByDialer
	n.changed.Broadcast()
}

func isolateNode(index int) partition {
	return func(from, to int) bool { return from == index || to == index }
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// serveProxy relays the connections of listener to address, the peer port of the node index.
func (n *network) serveProxy(listener net.Listener, index int, address string) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			getSource := sync.OnceValue(func() int { return n.findSource(incoming) })
			admit := n.admitConnection.Load()
			if admit != nil && !(*admit)() || !n.waitForLink(getSource, index, false) {
				incoming.Close()
				return
			}
			outgoing, err := net.Dial("tcp", address)
			if err != nil {
				incoming.Close()
				return
			}
			go n.relayBytes(incoming, outgoing, getSource, index, false)
			n.relayBytes(outgoing, incoming, getSource, index, true)
		}()
	}
}

func (n *network) relayBytes(input, output net.Conn, getDialer func() int, listener int, isReverse bool) {
	defer output.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := input.Read(buffer)
		if !n.waitForLink(getDialer, listener, isReverse) {
			input.Close()
			return
		}
		if _, err := output.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// waitForLink identifies the ends of a connection only during a partition, because that is slow.
func (n *network) waitForLink(getDialer func() int, listener int, isReverse bool) (isOpen bool) {
	n.mutex.Lock()
	isHealed := n.isCut == nil
	n.mutex.Unlock()
	if isHealed {
		return true
	}
	dialer := getDialer()
	isCut := func() bool {
		if isReverse && !n.isByDialer {
			return n.isCut(listener, dialer)
		}
		return n.isCut(dialer, listener)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isCut != nil && isCut() {
		if n.isReset {
			return false
		}
		n.changed.Wait()
	}
	return true
}

// findSource returns the index of the node that holds the other end of conn.
func (n *network) findSource(conn net.Conn) int {
	inode, err := findPeerInode(conn)
	if err != nil {
		return unknownNode
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	for pid, index := range n.nodeIndexes.Range {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
		for _, path := range descriptors {
			if target, err := os.Readlink(path); err == nil && target == socket {
				return index.(int)
			}
		}
	}
	return unknownNode
}

// socketID is struct inet_diag_sockid of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// findPeerInode returns the inode of the socket at the other end of the loopback connection conn.
// A scan of /proc/net/tcp would stall the connection for seconds on a busy machine.
func findPeerInode(conn net.Conn) (uint32, error) {
	request := struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [6]byte
		ID               socketID
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	loopback := [16]byte{127, 0, 0, 1}
	request.ID = socketID{LocalAddress: loopback, RemoteAddress: loopback, Cookie: math.MaxUint64}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(conn.RemoteAddr().(*net.TCPAddr).Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(conn.LocalAddr().(*net.TCPAddr).Port))
	var response struct {
		Header unix.NlMsghdr
		_      uint32
		_      socketID
		_      [4]uint32
		Inode  uint32
	}
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(descriptor), "sock_diag")
	defer kernel.Close()
	if err = binary.Write(kernel, binary.NativeEndian, request); err == nil {
		err = binary.Read(kernel, binary.NativeEndian, &response)
	}
	if err == nil && response.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		err = fmt.Errorf("sock_diag does not find the socket %s", conn.RemoteAddr())
	}
	return response.Inode, err
}

// Without this lookup, a partition would let most traffic pass.
func TestNetworkIdentifiesSource(t *testing.T) {
	n, listener := newNetwork(t), listenOnLoopback(t)
	n.nodeIndexes.Store(os.Getpid(), 3)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, 3, n.findSource(accepted))
}
