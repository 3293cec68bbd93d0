package gateway

import (
	"context"
	"net/http"
	"strconv"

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
	return c.sendEmpty(http.StatusAccepted, s.config.Cluster.DrainNode(c.ctx, c.request.PathValue("node")))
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
	return c.sendEmpty(http.StatusNoContent, removeNode(c.ctx, c.request.PathValue("node")))
}

func (s *Server) forceRecover(c *call) error { return s.recoverShard(c, s.config.Cluster.ForceRecover) }

func (s *Server) recreateShard(c *call) error {
	return s.recoverShard(c, s.config.Cluster.RecreateShard)
}

func (s *Server) recoverShard(c *call, operation func(context.Context, model.ShardID) error) error {
	text, shardCount := c.request.PathValue("shard"), s.config.Directory.GetShardCount()
	shard, err := strconv.Atoi(text)
	if err != nil || shard < 0 || shard > shardCount {
		return status.Errorf(status.Invalid, "shard is %.40q: expected an integer from 0 to %d", text, shardCount)
	}
	return c.sendEmpty(http.StatusNoContent, operation(c.ctx, model.ShardID(shard)))
}
