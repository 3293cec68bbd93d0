package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/worker/actorapi"
)

// ReserveForkKey and ReleaseForkKey need cluster version 6. They commit a catalog.KeyReservation, whose Nonce is the
// IdempotencyRecord of the call.
var (
	ReserveForkKey = transport.NewMethod[IdempotencyRecordCall, actorapi.Empty](246).WithTimeout(transport.ShortTimeout)
	ReleaseForkKey = transport.NewMethod[IdempotencyRecordCall, actorapi.Empty](247).WithTimeout(transport.ShortTimeout)
)
