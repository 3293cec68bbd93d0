package gateway

import (
	"net/http"
	"slices"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func (s *Server) collectGarbage(c *call) error {
	var input api.GarbageCollectionRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if input.Prune != "" && input.Prune != api.PruneExpired && input.Prune != api.PruneNow {
		return status.Errorf(status.Invalid, "prune is %.40q: expected %q or %q", input.Prune, api.PruneNow, api.PruneExpired)
	}
	result, err := s.backend.CollectGarbage(c.ctx, shardapi.CollectCall{Target: c.addAuditRecord(c.Target), IsImmediate: input.Prune == api.PruneNow, Idempotency: c.getIdempotency()})
	if err != nil {
		return err
	}
	c.isReplay = result.IsReplay
	names := slices.DeleteFunc(result.RetainingForkNames, func(name string) bool { return c.Claims.Authorize(auth.List, name) != nil })
	var deletedForks []api.RepositoryReference
	for _, fork := range result.RetainingDeletedForks {
		if len(deletedForks) < shardapi.MaxRetainingForkNames && c.Claims.Authorize(auth.List, fork.Name) == nil {
			deletedForks = append(deletedForks, describeReference(fork))
		}
	}
	return c.sendJSON(http.StatusOK, api.GarbageCollection{
		RemovedObjects: result.RemovedObjectCount, RemovedBytes: result.RemovedBytes, SizeBytes: result.SizeBytes, RetainingForks: result.RetainingForkCount,
		RetainingForkNames: names[:min(len(names), shardapi.MaxRetainingForkNames)], RetainingDeletedForks: deletedForks,
	})
}
