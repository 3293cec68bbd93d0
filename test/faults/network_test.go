package faults

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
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
func (n *network) setPartition(isCut partition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut = isCut
	n.changed.Broadcast()
}

func isolateNode(index int) partition {
	return func(from, to int) bool { return from == index || to == index }
}

func listenOnLoopback(t *testing.T) net.Listener {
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
			getDestination := func() int { return index }
			n.waitForLink(getSource, getDestination)
			outgoing, err := net.Dial("tcp", address)
			if err != nil {
				incoming.Close()
				return
			}
			go n.relayBytes(incoming, outgoing, getSource, getDestination)
			n.relayBytes(outgoing, incoming, getDestination, getSource)
		}()
	}
}

func (n *network) relayBytes(input, output net.Conn, getFrom, getTo func() int) {
	defer output.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := input.Read(buffer)
		n.waitForLink(getFrom, getTo)
		if _, err := output.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// waitForLink identifies the ends of a connection only during a partition, because that is slow.
func (n *network) waitForLink(getFrom, getTo func() int) {
	n.mutex.Lock()
	isHealed := n.isCut == nil
	n.mutex.Unlock()
	if isHealed {
		return
	}
	from, to := getFrom(), getTo()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isCut != nil && n.isCut(from, to) {
		n.changed.Wait()
	}
}

// findSource returns the index of the node that holds the other end of conn.
func (n *network) findSource(conn net.Conn) int {
	socket := findPeerSocket(conn)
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

// findPeerSocket returns the link target of the descriptor at the other end of conn, or "".
// A read of the socket table may skip entries while it changes, so a miss is retried.
func findPeerSocket(conn net.Conn) string {
	const attemptCount, inodeField = 3, 6
	addresses := fmt.Sprintf("0100007F:%04X 0100007F:%04X", conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port)
	for range attemptCount {
		table, _ := os.ReadFile("/proc/self/net/tcp") // An error is a miss.
		if _, rest, found := strings.Cut(string(table), addresses); found {
			line, _, _ := strings.Cut(rest, "\n")
			return "socket:[" + strings.Fields(line)[inodeField] + "]"
		}
	}
	return ""
}
