package actorapi

import (
	"gitfleet/internal/cluster/transport"
)

//go:generate go tool msgp -io=false -tests=false

// MeasureInherited describes a committed state. It reads no other field of its request.
var MeasureInherited = transport.NewMethod[ListRefsRequest, InheritedSizes](206).WithTimeout(transport.WorkTimeout)

// InheritedSizes has what the record of a fork from an earlier release may lack.
type InheritedSizes struct {
	// CopiedPackBytes is the size of the own packs that start with copies of inherited objects.
	CopiedPackBytes, InheritedPackBytes int64
	// KeptTagBytes is the size, for the quota, of the own tags that the restricted ancestors have with the same value.
	KeptTagBytes int64
}
