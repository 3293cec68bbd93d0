package gateway

import (
	"net/http"
	"strconv"
	"time"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func (s *Server) getCluster(c *call) error {
	cluster, err := s.config.Cluster.GetStatus(c.ctx)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, cluster)
}

func (s *Server) drainNode(c *call) error {
	return s.changeCluster(c, http.StatusAccepted, func() error { return s.config.Cluster.DrainNode(c.ctx, c.request.PathValue("node")) })
}

func (s *Server) setMaintenance(c *call) error {
	text, maxSeconds := c.query.Get("duration_seconds"), int(api.MaxRepairDeferral/time.Second)
	seconds, err := strconv.Atoi(text)
	if err != nil || seconds < 0 || seconds > maxSeconds {
		return status.Errorf(status.Invalid, "duration_seconds is %.40q: expected an integer from 0 to %d", text, maxSeconds)
	}
	return s.changeCluster(c, http.StatusAccepted, func() error {
		return s.config.Cluster.SetMaintenance(c.ctx, c.request.PathValue("node"), time.Duration(seconds)*time.Second)
	})
}

// changeCluster runs operation once for the call's key, which is private to the node or shard in the path.
func (s *Server) changeCluster(c *call, statusCode int, operation func() error) (err error) {
	c.isReplay, err = s.config.Cluster.RunOnce(c.ctx, deriveIdempotency(c.getIdempotency(), c.request.URL.Path), func() error {
		return s.auditOperation(c, operation)
	})
	return c.sendEmpty(statusCode, err)
}

func (s *Server) removeNode(c *call) error {
	acceptsDataLoss, err := c.parseFlag("accept_data_loss")
	if err != nil {
		return err
	}
	removeNode := s.config.Cluster.RemoveNode
	if acceptsDataLoss {
		removeNode = s.config.Cluster.ForceRemoveNode
	}
	return s.changeCluster(c, http.StatusNoContent, func() error { return removeNode(c.ctx, c.request.PathValue("node")) })
}

func (s *Server) recreateShard(c *call) error {
	text, shardCount := c.request.PathValue("shard"), s.config.Directory.GetShardCount()
	shard, err := strconv.Atoi(text)
	if err != nil || shard < 0 || shard > shardCount {
		return status.Errorf(status.Invalid, "shard is %.40q: expected an integer from 0 to %d", text, shardCount)
	}
	survivorCount := 0
	if c.query.Has("survivors") {
		if survivorCount, err = c.parseSurvivorCount(); err != nil {
			return err
		}
	}
	return s.changeCluster(c, http.StatusNoContent, func() error { return s.config.Cluster.RecreateShard(c.ctx, model.ShardID(shard), survivorCount) })
}
