package backup

import (
	"context"

	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
)

func (l Leader) exportRevocations(ctx context.Context, call *backupapi.Revocations) (*backupapi.Revocations, error) {
	page := new(backupapi.Revocations)
	return page, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		if c.GetPinRebuild().Phase == catalog.RestoringRevocations {
			return kernel.ErrRestoringRevocations
		}
		page.Tokens = c.ListNamespaceRevocations(call.After, backupapi.MaxRevocations)
		return nil
	})
}

func (l Leader) importRevocations(_ context.Context, call *backupapi.Revocations) (*backupapi.Empty, error) {
	return &backupapi.Empty{}, l.service.recovery.Bind(l.Leader).RestoreRevocations(call.Tokens)
}
