package transport

import (
	"crypto/tls"
	"fmt"
	"strings"
)

// clusterIDPrefix precedes the dialer's cluster id in an ALPN name that is offered and never selected.
// A dialer of a seed omits it, so that placement can answer with both ids.
const clusterIDPrefix = "gitfleet-cluster/"

func (n *Network) getClusterID() string {
	if n.config.GetClusterID == nil {
		return ""
	}
	return n.config.GetClusterID()
}

// verifyClusterID refuses a dialer that has the data of another cluster. Node names, shard ids, log
// indexes and terms recur between clusters, so no later check would notice it.
func (n *Network) verifyClusterID(hello *tls.ClientHelloInfo) error {
	localID := n.getClusterID()
	for _, protocol := range hello.SupportedProtos {
		if peerID, found := strings.CutPrefix(protocol, clusterIDPrefix); found && localID != "" && peerID != localID {
			return fmt.Errorf("the peer belongs to cluster %s, but this node belongs to cluster %s", peerID, localID)
		}
	}
	return nil
}
