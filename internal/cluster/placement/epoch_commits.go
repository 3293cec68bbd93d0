package placement

import (
	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// The map records each shard's recovery epoch, so that a recreated shard starts above its lost epochs.
// See journal/bugs/tombstone-stops-recreated-shard.md.

// appendEpochCommit appends an entry of group if this node leads it in an epoch that view lacks.
func appendEpochCommit(commits []plan.EpochCommit, view *mapView, shard model.ShardID, group *multiraft.Group) []plan.EpochCommit {
	term, err := group.GetLeaderTerm()
	if err != nil || model.GetRecoveryEpoch(term) <= view.GetShardEpoch(shard) {
		return commits
	}
	committed := group.GetCommitted()
	return append(commits, plan.EpochCommit{Shard: shard, Term: committed.Term})
}

func listNewEpochCommits(current *plan.Map, reports map[model.NodeID]*report) (commits []plan.EpochCommit) {
	for _, received := range reports {
		for _, commit := range received.EpochCommits {
			if model.GetRecoveryEpoch(commit.Term) > current.GetShardEpoch(commit.Shard) {
				commits = append(commits, commit)
			}
		}
	}
	return commits
}
