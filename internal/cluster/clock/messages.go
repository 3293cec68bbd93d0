package clock

import "gitfleet/internal/cluster/transport"

//go:generate go tool msgp -io=false -tests=false -unexported

var (
	readWallClockMethod = transport.NewMethod[empty, unixMilliseconds](114).WithTimeout(sampleTimeout)
	// readEstimateMethod returns the zero Range from a node that has no estimate. Release 06eae7c lacks the method.
	readEstimateMethod = transport.NewMethod[empty, Range](248).WithTimeout(stragglerTimeout)
)

type empty struct{}

type unixMilliseconds int64

// Range bounds a time in Unix milliseconds, or an offset between two clocks in milliseconds.
type Range struct {
	Earliest int64 `msg:"e"`
	Latest   int64 `msg:"l"`
}
