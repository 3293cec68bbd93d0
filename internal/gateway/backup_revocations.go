package gateway

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/support/status"
)

func (c *backupCall) checkRevocations(request *backupapi.Revocations) error {
	if len(request.Tokens) > backupapi.MaxRevocations || slices.ContainsFunc(request.Tokens, func(id model.TokenID) bool { return id.IsZero() || id.Shard() != model.SystemShard }) {
		return status.Errorf(status.Invalid, "Tokens is not a list of at most %d ids of namespace tokens", backupapi.MaxRevocations)
	}
	return nil
}

func (c *backupCall) listRevocations() ([]byte, error) {
	return forwardToOwner(c, backupapi.ListRevocations, func(request *backupapi.Revocations) error {
		request.Shard = 1
		return c.checkRevocations(request)
	})
}

func (c *backupCall) restoreRevocations() ([]byte, error) {
	var request backupapi.Revocations
	if err := c.decodeMessage(&request); err != nil {
		return nil, err
	}
	if err := c.checkRevocations(&request); err != nil {
		return nil, err
	}
	chargeEntries, err := c.server.admitBroadcastWrite(c.call)
	if err != nil {
		return nil, err
	}
	defer chargeEntries()
	c.input = map[string]int{"token_count": len(request.Tokens)}
	return nil, c.server.auditOperation(c.call, func() error { return c.revokeInEachShard(request.Tokens) })
}

func (c *backupCall) revokeInEachShard(tokens []model.TokenID) error {
	err := c.server.config.Router.CallEachShard(c.ctx, func(ctx context.Context, shard model.ShardID) error {
		_, err := router.Call(ctx, c.server.config.Router, backupapi.RestoreRevocations, &backupapi.Revocations{Shard: uint32(shard), Tokens: tokens})
		return err
	})
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "the tokens may be revoked in some shards only; repeat the request: %v", err)
	}
	return nil
}
