package actorapi

import (
	"gitfleet/internal/cluster/transport"
)

//go:generate go tool msgp -io=false -tests=false

// MeasureCopiedPacks describes the packs of a committed state.
var MeasureCopiedPacks = transport.NewMethod[StageRequest, CopiedPacksResponse](206).WithTimeout(transport.WorkTimeout)

// CopiedPacksResponse has the size of the own packs that start with copies of inherited objects, and that of the inherited packs.
type CopiedPacksResponse struct{ CopiedBytes, InheritedBytes int64 }
