package owner

import (
	"context"

	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
)

func (l leader) exportRevocations(ctx context.Context, call *backupapi.Revocations) (*backupapi.Revocations, error) {
	page := new(backupapi.Revocations)
	return page, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		if c.GetPinRebuild().Phase == catalog.RestoringRevocations {
			return errRestoringRevocations
		}
		page.Tokens = c.ListNamespaceRevocations(call.After, backupapi.MaxRevocations)
		return nil
	})
}

func (l leader) importRevocations(_ context.Context, call *backupapi.Revocations) (*backupapi.Empty, error) {
	return &backupapi.Empty{}, l.restoreRevocations(call.Tokens)
}
