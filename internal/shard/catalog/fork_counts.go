package catalog

import (
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A fork by a token with max_forks is charged before its FinishFork, so no count is ever too low. One that fails
// is cancelled, refunded and then aborted, so no count stays too high. See journal/design/max-forks.md.

// ErrForkNotPending reports that CancelFork came too late.
var ErrForkNotPending = status.Errorf(status.Conflict, "the fork is not pending")

func (c *Catalog) chargeFork(command *ChargeFork) error {
	charge, key := &command.Charge, makeRepoKey(forkChargeTable, command.Fork)
	stored := getRow[numberRow](&c.overlay, key)
	isCounted := stored != nil && *stored == 1
	switch {
	case charge.IsCancelled:
		if isCounted {
			c.addForkCounts(charge, -1)
		}
		c.putRow(key, new(numberRow))
	case isCounted:
	case stored != nil:
		return status.Errorf(status.Unavailable, "the creation of fork %s was aborted", command.Fork)
	default:
		for _, limit := range charge.Limits {
			if count, _ := c.getForkCount(limit.Token); count >= numberRow(limit.MaxForks) {
				return status.Errorf(status.Forbidden, "token %s and the tokens derived from it have reached its max_forks of %d", limit.Token, limit.MaxForks)
			}
		}
		c.addForkCounts(charge, 1)
		c.putRow(key, new(numberRow(1)))
	}
	c.scheduleExpiry(charge.ExpiresAt, key)
	return nil
}

func (c *Catalog) getForkCount(token model.TokenID) (count numberRow, isStored bool) {
	if stored := getRow[numberRow](&c.overlay, forkCountTable+string(token[:])); stored != nil {
		return *stored, true
	}
	return 0, false
}

func (c *Catalog) addForkCounts(charge *model.ForkCharge, delta int64) {
	for _, limit := range charge.Limits {
		key := forkCountTable + string(limit.Token[:])
		count, isStored := c.getForkCount(limit.Token)
		c.putRow(key, new(numberRow(max(int64(count)+delta, 0))))
		// The first fork is that of limit.Token itself, which expires no earlier than the tokens derived from it.
		if !isStored {
			c.scheduleExpiry(charge.ExpiresAt, key)
		}
	}
}

func (c *Catalog) cancelFork(id model.RepoID) error {
	pending := c.GetRepository(id)
	if pending == nil || pending.Phase != model.PendingFork || pending.ForkCharge == nil {
		return ErrForkNotPending
	}
	fork := *pending
	fork.ForkCharge = new(*pending.ForkCharge)
	fork.ForkCharge.IsCancelled = true
	c.putRepository(&fork)
	return nil
}
