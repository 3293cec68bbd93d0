package kernel

import (
	"context"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// DelegateConfirmation lets l read without a round, if isAllowed is set and one follower completes its majority.
// Otherwise it returns zero. The caller sends the condition with its response, or passes an error to ConfirmError.
func (l *Leader) DelegateConfirmation(isAllowed bool) (condition model.ReadCondition) {
	if isAllowed {
		condition = l.Group.GetReadCondition()
		l.TermReport = model.TermReport{Node: condition.Followers[0], Term: condition.Term}
	}
	return condition
}

// ConfirmError returns the error err of a read under condition. An error carries no condition, so a round
// first confirms the term, unless err states nothing about the catalog.
func (l Leader) ConfirmError(ctx context.Context, condition model.ReadCondition, err error) error {
	switch status.GetCode(err) {
	case status.Overloaded, status.Unavailable, status.NotLeader, status.Queued:
		return err
	}
	if condition.Term == 0 {
		return err
	}
	term, roundErr := l.Group.ConfirmLeadership(ctx)
	switch {
	case roundErr != nil:
		return roundErr
	case term != condition.Term:
		return core.NewNotLeaderError(l.ShardID, l.Config.Network.Self())
	}
	return err
}
