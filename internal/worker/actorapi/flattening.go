package actorapi

import (
	"gitfleet/internal/cluster/transport"
)

//go:generate go tool msgp -io=false -tests=false

// CheckFlattening reports whether Compact would flatten the lineage of Repo. It reads no other field of its request.
var CheckFlattening = transport.NewMethod[ListRefsRequest, FlatteningResponse](71).WithTimeout(transport.WorkTimeout)

// FlatteningResponse is the result of CheckFlattening.
type FlatteningResponse struct{ IsDue bool }
