package placement

import (
	"sync"
	"sync/atomic"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

// Receiver holds what the Raft host reports to placement: the entries of the system shard and
// the liveness of peers. It is created before the host, and the Service after it.
type Receiver struct {
	directory *Directory
	network   *transport.Network
	machine   atomic.Pointer[stateMachine]
	// peerLiveness maps a model.NodeID to the last bool that multiraft reported.
	peerLiveness sync.Map
	// livenessChangeCount counts the writes to peerLiveness.
	livenessChangeCount atomic.Uint64
	// nodeSignal wakes the node loop of the Service.
	nodeSignal wait.Signal
}

// NewReceiver returns a Receiver that applies the system shard's changes to directory.
func NewReceiver(directory *Directory, network *transport.Network) *Receiver {
	return &Receiver{directory: directory, network: network, nodeSignal: wait.NewSignal()}
}

// RecordLiveness receives multiraft's report on a replica peer.
func (r *Receiver) RecordLiveness(node model.NodeID, isLive bool) {
	r.peerLiveness.Store(node, isLive)
	r.livenessChangeCount.Add(1)
	r.nodeSignal.Notify()
}

func (r *Receiver) applyUpdate(update *plan.Update) {
	hadMap := r.directory.GetClusterID() != ""
	affectsSelf := r.directory.applyUpdate(update)
	if !hadMap && r.directory.GetClusterID() != "" {
		r.network.CloseForeignConnections()
	}
	if affectsSelf {
		r.nodeSignal.Notify()
	}
}
