package capacity

import (
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace model.NodeID with:uint64

// probeMethod, from cluster version 5, exchanges the reports of two nodes.
var probeMethod = transport.NewMethod[report, report](197).WithTimeout(reportLifetime)

// report is the state of Node after its last check or step.
type report struct {
	Node  model.NodeID  `msg:"n"`
	Delay time.Duration `msg:"d"`
	// RequestRate counts the reads and proposals of a second in the shards that Node leads.
	RequestRate float64 `msg:"r"`
	// LeaderShare is between 0 and 1.
	LeaderShare float64 `msg:"s"`
	// IsWithdrawn is set while Node asks load balancers and proxies to avoid it.
	IsWithdrawn bool `msg:"w"`
	// age is the time since the report was received.
	age time.Duration `msg:"-"`
}
