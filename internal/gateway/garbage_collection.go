package gateway

import (
	"net/http"

	"gitfleet/api"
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
	if err := s.checkClusterVersion3("garbage collection"); err != nil {
		return err
	}
	result, err := s.backend.CollectGarbage(c.ctx, shardapi.CollectCall{Target: c.getTarget(), IsImmediate: input.Prune == api.PruneNow})
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, api.GarbageCollection{
		RemovedObjects: result.RemovedObjectCount, RemovedBytes: result.RemovedBytes, SizeBytes: result.SizeBytes, RetainingForks: result.RetainingForkCount,
	})
}
