package kernel

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
)

// EnterEpoch returns once the catalog is in the epoch of the leader's term. It precedes every
// other command and read of that term.
func (l Leader) EnterEpoch() error {
	if l.hasEnteredEpoch() {
		return nil
	}
	epoch := model.GetRecoveryEpoch(l.Term)
	recovery, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetPinRebuild)
	if err == nil && recovery.Epoch < epoch {
		_, err = l.Propose(&catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: epoch}})
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "begin recovery epoch %d of shard %d: %v", epoch, l.ShardID, err)
	}
	l.enteredTerm.Store(l.Term)
	l.RecoverySignal.Notify()
	return nil
}

func (l Leader) hasEnteredEpoch() bool {
	return model.GetRecoveryEpoch(l.Term) == 0 || l.enteredTerm.Load() == l.Term
}
