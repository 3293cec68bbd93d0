package owner

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
)

// handleInlineOnLeader is handleOnLeader with transport.Method.HandleInlineUntilWait. handle reaches the catalog
// only through viewCatalog and workers only through runOnWorker, which call transport.EndInline as needed.
func handleInlineOnLeader[Q, R any, P shardapi.Routable[Q]](s *Service, method transport.Method[Q, R], handle func(leader, context.Context, P) (*R, error)) {
	method.HandleInlineUntilWait(s.config.Network.Mux(), bindToLeader(s, handle))
}

// viewCatalog calls read with the applied state. It ends an inline call before it waits for a lock or the disk.
func (l leader) viewCatalog(ctx context.Context, read func(*catalog.Catalog) error) error {
	return l.replica.ViewCatalogWithHook(func() { transport.EndInline(ctx) }, read)
}
