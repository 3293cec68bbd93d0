package health

import (
	"time"

	"gitfleet/internal/cluster/transport"
)

//go:generate go tool msgp -io=false -tests=false -unexported

var getStallsMethod = transport.NewMethod[empty, stalls](190)

type empty struct{}

// stalls holds the longest stall of a node's resources: now, and within the last windowTicks.
type stalls struct {
	Current time.Duration `msg:"c"`
	Recent  time.Duration `msg:"r"`
}
