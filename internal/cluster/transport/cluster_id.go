package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
)

// maxUnverifiedCount bounds the memory of a node that never joins. It then accepts only the dialers of seeds.
const maxUnverifiedCount = 4096

// clusterIDPrefix precedes the dialer's cluster id in an ALPN name that is offered and never selected.
// A dialer of a seed omits it, so that placement can answer with both ids.
const clusterIDPrefix = "gitfleet-cluster/"

// unverifiedConnections has the dialer's cluster id of each connection that a node accepted before it had its own.
type unverifiedConnections struct {
	mutex      sync.Mutex
	clusterIDs map[net.Conn]string
}

func (n *Network) getClusterID() string {
	if n.config.GetClusterID == nil {
		return ""
	}
	return n.config.GetClusterID()
}

// verifyClusterID refuses a dialer that has the data of another cluster. Node names, shard ids, log
// indexes and terms recur between clusters, so no later check would notice it.
func (n *Network) verifyClusterID(hello *tls.ClientHelloInfo, conn net.Conn) error {
	n.unverified.mutex.Lock()
	defer n.unverified.mutex.Unlock()
	localID := n.getClusterID()
	for _, protocol := range hello.SupportedProtos {
		switch peerID, found := strings.CutPrefix(protocol, clusterIDPrefix); {
		case !found || peerID == localID:
		case localID == "" && len(n.unverified.clusterIDs) < maxUnverifiedCount:
			if n.unverified.clusterIDs == nil {
				n.unverified.clusterIDs = map[net.Conn]string{}
			}
			n.unverified.clusterIDs[conn] = peerID
		default:
			return fmt.Errorf("the peer belongs to cluster %s, but this node belongs to cluster %q", peerID, localID)
		}
	}
	return nil
}

// CloseForeignConnections completes verifyClusterID once Config.GetClusterID has returned its first id.
func (n *Network) CloseForeignConnections() {
	n.unverified.mutex.Lock()
	defer n.unverified.mutex.Unlock()
	for conn, peerID := range n.unverified.clusterIDs {
		if peerID != n.getClusterID() {
			conn.Close()
		}
	}
	n.unverified.clusterIDs = nil
}
