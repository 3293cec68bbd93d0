package replica

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/repodb"
)

// A database can outlast the checkpoint that released it, for example through a power loss. A file can also precede its
// record, if it is from an unfinished snapshot. Only a replica that has caught up can tell the two apart.

const (
	unlistedRetryInterval = 5 * time.Second
	catchUpPollInterval   = 10 * time.Millisecond
)

func (r *Replica) startUnlistedRemoval() {
	reporter := r.NewTaskReporter("database_removal")
	r.AddTask(&r.unlistedSignal, 0, func() time.Duration {
		ids, err := r.selectUnlistedDatabases()
		if len(ids) == 0 || err != nil {
			return wait.Never
		}
		if r.waitUntilCaughtUp(r.ctx) != nil {
			return unlistedRetryInterval
		}
		err = r.removeUnlistedDatabases(ids)
		if reporter.ReportResult(err); err != nil {
			return unlistedRetryInterval
		}
		return wait.Never
	})
}

// selectUnlistedDatabases returns the files that the last scan found no record for, and that still have none.
func (r *Replica) selectUnlistedDatabases() ([]model.RepoID, error) {
	return QueryCatalog(r, func(c *catalog.Catalog) []model.RepoID { return selectUnlisted(c, r.unlistedCandidates) })
}

// selectUnlisted omits the repositories whose release the stored checkpoint lacks, because a restart would miss their files.
func selectUnlisted(c *catalog.Catalog, ids []model.RepoID) []model.RepoID {
	if len(ids) == 0 {
		return nil
	}
	isPending := c.GetPendingReleases()
	return slices.DeleteFunc(slices.Clone(ids), func(id model.RepoID) bool { return isPending[id] || !catalog.IsReleased(c.GetRepository(id)) })
}

// removeUnlistedDatabases requires that the replica has caught up since it found the files of ids. No id is used twice.
func (r *Replica) removeUnlistedDatabases(ids []model.RepoID) error {
	ids, err := QueryCatalog(r, func(c *catalog.Catalog) []model.RepoID { return selectUnlisted(c, ids) })
	if len(ids) == 0 {
		return err
	}
	for _, id := range ids {
		if err := r.removeDatabase(id); err != nil {
			return err
		}
	}
	return r.syncShardDirectory()
}

// waitUntilCaughtUp returns once the replica has applied the first entry of its leader's epoch, and every entry that
// a peer's files can have reflected before the call.
func (r *Replica) waitUntilCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, transport.ShortTimeout)
	defer cancel()
	group, err := r.GetGroup()
	if err != nil {
		return err
	}
	role, committed := group.GetRole(), group.GetCommitted()
	if role.Leader == 0 || committed.Term != role.Term {
		return status.Errorf(status.Unavailable, "shard %d has no leader that has committed an entry of term %d", r.id, role.Term)
	}
	if role.Leader != r.config.Network.Self() {
		leader, err := GetStatus.Call(ctx, r.config.Network.Peer(role.Leader), &r.id)
		if err != nil {
			return status.Errorf(status.Unavailable, "ask the leader of shard %d for its applied index: %v", r.id, err)
		}
		committed.Index = max(committed.Index, leader.AppliedIndex)
	}
	for {
		isCaughtUp, err := QueryCatalog(r, func(c *catalog.Catalog) bool {
			return c.GetAppliedIndex() >= committed.Index && c.GetPinRebuild().Epoch >= model.GetRecoveryEpoch(role.Term)
		})
		if isCaughtUp || err != nil {
			return err
		}
		if !wait.Sleep(ctx, catchUpPollInterval) {
			return status.Errorf(status.Unavailable, "the replica of shard %d has not applied entry %d", r.id, committed.Index)
		}
	}
}

// syncShardDirectory makes the removal of databases durable. A shard has no directory before its first database.
func (r *Replica) syncShardDirectory() error {
	if err := durable.SyncDirectory(repodb.GetShardDirectory(r.config.DataDirectory, r.id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
