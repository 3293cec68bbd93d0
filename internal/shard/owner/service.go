// Package owner serves the repositories of the shards that a node leads. It only connects the packages below it.
//
// Package kernel has what they all use: proposals, confirmed reads, actor calls, the clock and the lifetime of a
// shard. Each other package is one feature, with its own methods, messages, caches and loops. They import each other
// in the order of NewService, and the three calls against that order are functions that NewService sets.
//
// The owner stores nothing: every change is a log command that package replica applies, so another replica can take
// over at any moment.
package owner

import (
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/backup"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/gc"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/shard/owner/read"
	"gitfleet/internal/shard/owner/records"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/worker/layer"
)

// Config holds the dependencies of a Service.
type Config = kernel.Config

// Service has the features of the shards that one node leads.
type Service struct {
	*kernel.Node
	extents  *extents.Service
	feed     *feed.Service
	fork     *fork.Service
	records  *records.Service
	recovery *recovery.Service
	gc       *gc.Service
	read     *read.Service
	push     *push.Service
	backup   *backup.Service
}

// NewService returns a Service without shards.
func NewService(config Config) *Service {
	s := &Service{Node: kernel.NewNode(config)}
	s.extents = extents.NewService(s.Node)
	s.feed = feed.NewService(s.Node)
	s.fork = fork.NewService(s.Node, s.extents)
	s.records = records.NewService(s.Node, s.feed, s.fork)
	s.recovery = recovery.NewService(s.Node, s.extents, s.fork)
	s.gc = gc.NewService(s.Node, s.extents, s.fork)
	s.read = read.NewService(s.Node)
	s.push = push.NewService(s.Node, s.extents, s.feed, s.fork, s.recovery, s.gc, s.read)
	s.backup = backup.NewService(s.Node, s.extents, s.fork, s.recovery)

	s.fork.FlattenParent = s.gc.FlattenParent
	s.gc.CommitRewrite = s.push.CommitRewrite
	s.read.StampAdvertisement = s.push.StampAdvertisement
	return s
}

// RegisterMethods serves the calls of gateways and other owners to the groups of host.
func (s *Service) RegisterMethods(host *multiraft.Host) {
	s.Node.RegisterMethods(host)
	s.feed.RegisterMethods()
	s.fork.RegisterMethods()
	s.records.RegisterMethods(host)
	s.recovery.RegisterMethods()
	s.gc.RegisterMethods()
	s.read.RegisterMethods()
	s.push.RegisterMethods()
	s.backup.RegisterMethods()
}

// ExportRetainedLayer is that of recovery.Service.
func (s *Service) ExportRetainedLayer(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	return s.recovery.ExportRetainedLayer(ctx, layerID, base)
}

// GuardMembership is that of extents.Service.
func (s *Service) GuardMembership(ctx context.Context, shard model.ShardID, resultingVoters []model.NodeID, change func() error) error {
	return s.extents.GuardMembership(ctx, shard, resultingVoters, change)
}

// CheckPromotion is that of extents.Service.
func (s *Service) CheckPromotion(ctx context.Context, shard model.ShardID, learner model.NodeID) error {
	return s.extents.CheckPromotion(ctx, shard, learner)
}

// CheckRedundant is that of extents.Service.
func (s *Service) CheckRedundant(ctx context.Context, shard model.ShardID, former model.NodeID) error {
	return s.extents.CheckRedundant(ctx, shard, former)
}

// AcceptExtentLoss is that of extents.Service.
func (s *Service) AcceptExtentLoss(ctx context.Context, shard model.ShardID) (int, error) {
	return s.extents.AcceptExtentLoss(ctx, shard)
}

// ListUnreadableRepositories is that of recovery.Service.
func (s *Service) ListUnreadableRepositories(ctx context.Context, shard model.ShardID) ([]string, []model.RepoID, error) {
	return s.recovery.ListUnreadableRepositories(ctx, shard)
}

// ListBrokenForks is that of recovery.Service.
func (s *Service) ListBrokenForks(ctx context.Context, shard model.ShardID, lostShards []model.ShardID, damaged []model.RepoID) ([]string, error) {
	return s.recovery.ListBrokenForks(ctx, shard, lostShards, damaged)
}

// ListSetAsideRecords is that of replica.Store.
func (s *Service) ListSetAsideRecords() ([]model.Repository, error) {
	return s.Config.Replicas.ListSetAsideRecords()
}
