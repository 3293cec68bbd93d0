package shardapi

import (
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// WaitForTurn serves racequeue.Table.Wait. It follows ErrQueued, which no owner of release 06eae7c returns.
var WaitForTurn = transport.NewMethod[TurnCall, actorapi.Empty](107).WithTimeout(transport.ShortTimeout)

// ErrQueued asks for a call of WaitForTurn, and then for the same read without Target.AcceptsWait.
var ErrQueued = status.Errorf(status.Queued, "other writers of the branch are served first")

// TurnCall holds the arguments of racequeue.Table.Wait.
type TurnCall struct {
	Name    string
	TokenID model.TokenID
	IsPush  bool
	Timeout time.Duration
}

// FindShard implements Routable.
func (c *TurnCall) FindShard(shardCount int) model.ShardID {
	return model.FindShard(c.Name, shardCount)
}
