package backupapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false

// The operations that copy the revocations of namespace tokens. Before cluster version 4 they are status.Invalid.
const (
	ListRevocationsOperation    = "list-revocations"
	RestoreRevocationsOperation = "restore-revocations"
)

// MaxRevocations bounds Revocations.Tokens.
const MaxRevocations = 1024

// Every data shard stores each acknowledged revocation of a namespace token.
var (
	// ListRevocations returns the page of tokens that follows After.
	ListRevocations = transport.NewMethod[Revocations, Revocations](238).WithTimeout(transport.ShortTimeout)
	// RestoreRevocations revokes Tokens.
	RestoreRevocations = transport.NewMethod[Revocations, Empty](239).WithTimeout(transport.WorkTimeout)
)

// Revocations is a page of revoked namespace tokens and token families. The gateway sets Shard.
type Revocations struct {
	Shard  uint32
	After  model.TokenID
	Tokens []model.TokenID
}

// FindShard implements shardapi.Routable.
func (r *Revocations) FindShard(int) model.ShardID { return model.ShardID(r.Shard) }
