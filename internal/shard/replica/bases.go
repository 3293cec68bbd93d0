package replica

import (
	"errors"
	"path/filepath"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/repodb"
)

// A base is the files of a shard without its catalog and its Raft state: what Destroy leaves on a node that will get
// the shard back, or what an interrupted snapshot has copied. It is no copy, and nothing trusts it. A snapshot keeps a
// database only if it is intact and has the effect that the catalog names, and removes those that the catalog lacks.
// An extent stays hidden until a pull has read all of it. See journal/design/returning-node.md.

func (r *Replica) keepsBase() bool {
	return r.config.KeepsBase != nil && r.config.KeepsBase(r.id, model.GetRecoveryEpoch(r.GetCheckpoint().Term))
}

// removeBaseDatabases precedes each checkpoint. A replica that has neither a snapshot nor a checkpoint has every effect
// in its log, and its catalog may never have listed the files of purged repositories.
func (r *Replica) removeBaseDatabases() error {
	if r.GetCheckpoint().Index > 0 || !r.mayHaveBase.Load() {
		return nil
	}
	defer r.lockAllDatabases()()
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	if paths, _ := listPaths(directory); len(paths) > 0 { // The checkpoint reports an unreadable directory.
		if err := errors.Join(r.removeShardDirectory(), durable.SyncDirectory(filepath.Dir(directory))); err != nil {
			return err
		}
	}
	r.mayHaveBase.Store(false)
	return nil
}
