package owner

import (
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
)

// leader gives a test every feature of one kernel.Leader.
type leader struct {
	kernel.Leader
	service *Service
}

func (l leader) asBackup() backup.Leader     { return l.service.backup.Bind(l.Leader) }
func (l leader) asExtents() extents.Leader   { return l.service.extents.Bind(l.Leader) }
func (l leader) asFeed() feed.Leader         { return l.service.feed.Bind(l.Leader) }
func (l leader) asFork() fork.Leader         { return l.service.fork.Bind(l.Leader) }
func (l leader) asGC() gc.Leader             { return l.service.gc.Bind(l.Leader) }
func (l leader) asPush() push.Leader         { return l.service.push.Bind(l.Leader) }
func (l leader) asRead() read.Leader         { return l.service.read.Bind(l.Leader) }
func (l leader) asRecords() records.Leader   { return l.service.records.Bind(l.Leader) }
func (l leader) asRecovery() recovery.Leader { return l.service.recovery.Bind(l.Leader) }

func (s *Service) findLeader(shard model.ShardID) (leader, error) {
	l, err := s.GetShardLeader(shard)
	return leader{l, s}, err
}

// ancestorStates serves the tests whose variable fork hides that package.
type ancestorStates = fork.AncestorStates
