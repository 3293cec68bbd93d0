package health

import (
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace model.NodeID with:uint64

var (
	getStallsMethod = transport.NewMethod[empty, stalls](190)
	// requestProbeMethod tells a node that the caller had a problem dialing it.
	requestProbeMethod = transport.NewMethod[empty, empty](165)
	// dialMethod succeeds if the receiver can open a connection to the node of the request.
	dialMethod = transport.NewMethod[dialRequest, empty](166)
)

type dialRequest struct {
	Node model.NodeID `msg:"n"`
}

type empty struct{}

// stalls holds the longest stall of a node's resources: now, and within the last windowTicks.
type stalls struct {
	Current time.Duration `msg:"c"`
	Recent  time.Duration `msg:"r"`
}
