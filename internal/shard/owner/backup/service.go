// Package backup exports the layers of repositories for a backup, and imports them for a restore.
package backup

import (
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/recovery"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	extents  *extents.Service
	fork     *fork.Service
	recovery *recovery.Service
}

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	service *Service
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, extents *extents.Service, fork *fork.Service, recovery *recovery.Service) *Service {
	s := &Service{extents: extents, fork: fork, recovery: recovery}
	s.Feature = kernel.AddFeature(node, func(*kernel.Shard) func(kernel.Leader) Leader {
		return func(l kernel.Leader) Leader { return Leader{l, s} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, backupapi.Export, Leader.exportForBackup)
	kernel.Handle(s.Feature, backupapi.DescribeAncestor, Leader.exportAncestor)
	kernel.Handle(s.Feature, backupapi.Begin, Leader.BeginImport)
	kernel.Handle(s.Feature, backupapi.Step, Leader.commitImportStep)
	kernel.Handle(s.Feature, backupapi.Finish, Leader.FinishImport)
	kernel.Handle(s.Feature, backupapi.Link, Leader.linkFork)
	kernel.Handle(s.Feature, backupapi.Release, Leader.releaseImport)
	kernel.Handle(s.Feature, backupapi.ListRevocations, Leader.exportRevocations)
	kernel.Handle(s.Feature, backupapi.RestoreRevocations, Leader.importRevocations)
}
