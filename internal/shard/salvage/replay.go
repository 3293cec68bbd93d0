package salvage

import (
	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// history is what the log says about one repository, beyond its final record.
type history struct {
	// beforeExtents has the record before each effect that adds an extent, oldest first. A replica can log
	// such an effect before it has copied the file.
	beforeExtents []*model.Repository
	// beforeDeletion is the last live record, if the deletion is not known to be committed.
	beforeDeletion *model.Repository
	// isDeleted is set if the log has a deletion. The database stays until the next checkpoint.
	isDeleted bool
	// unrecorded is the result of the last effect, if the catalog has lost the repository's record.
	unrecorded model.LayerID
}

func (d *Disk) updateHistory(id model.RepoID) *history {
	if d.histories[id] == nil {
		d.histories[id] = new(history)
	}
	return d.histories[id]
}

// replayShard loads the checkpoint of shard and applies the later ones of entries.
func (d *Disk) replayShard(shard model.ShardID, entries []core.StoredEntry) {
	var position core.Position
	var store catalog.Store = catalog.MemoryStore{}
	if d.rows != nil {
		rows := d.rows.GetShard(shard)
		position, _ = rows.GetPosition() // OpenReadOnly has decoded it.
		store = rows
		if err := d.linkSealedDatabases(shard, position.Index); err != nil {
			d.addDamage("the databases of the last snapshot of shard %d cannot be read: %v", shard, err)
		}
	}
	c := catalog.New(store, position.Index, deletionObserver{d})
	d.catalogs[shard] = c
	for _, entry := range entries {
		// An entry of an earlier term after the checkpoint was replaced by the snapshot that brought the checkpoint.
		isAfterCheckpoint := entry.Index > position.Index && entry.Term >= position.Term
		if nextIndex := c.GetAppliedIndex() + 1; isAfterCheckpoint && entry.Index != nextIndex {
			d.addDamage("shard %d lacks the log entries %d to %d, which may have had pushes", shard, nextIndex, entry.Index-1)
		}
		// After a gap, an entry can violate the invariants of the catalog.
		err := panics.CatchPanic(status.Internal, func() error {
			command, err := d.readCommand(entry.Location)
			if err == nil {
				err = d.indexEffect(command, entry.Location)
			}
			if err == nil && isAfterCheckpoint {
				d.applyCommand(c, entry, command)
			}
			return err
		})
		if err != nil && isAfterCheckpoint {
			d.addDamage("entry %d of shard %d cannot be applied: %v", entry.Index, shard, err)
		}
	}
}

// readCommand returns nil for an entry without a command.
func (d *Disk) readCommand(location wal.Location) (*catalog.Command, error) {
	data, err := core.ReadEntryData(d.log, location)
	if len(data) == 0 {
		return nil, err
	}
	return catalog.DecodeCommand(data)
}

func (d *Disk) indexEffect(command *catalog.Command, location wal.Location) error {
	if command == nil || command.GetEffect() == nil {
		return nil
	}
	var effect layer.Effect
	if err := layer.Decode(command.GetEffect().Data, &effect); err != nil {
		return err
	}
	d.effects[effect.ID] = loggedEffect{parentID: effect.ParentID, location: location}
	for _, added := range effect.AddedPacks {
		if added.IsRows() {
			d.rowExtents[added.DataExtent.ID] = location
		}
	}
	return nil
}

func (d *Disk) applyCommand(c *catalog.Catalog, entry core.StoredEntry, command *catalog.Command) {
	var previous *model.Repository
	switch {
	case command == nil:
	case command.Commit != nil:
		previous = c.GetRepository(command.Commit.Repo)
	case command.Delete != nil:
		previous = c.GetRepository(*command.Delete)
	}
	outcome := c.Apply(entry.Index, command)
	deleted, isApplied := outcome.Expired, outcome.Err == nil && !outcome.Repeated
	switch {
	case command == nil:
	case command.Delete != nil && isApplied:
		deleted = append(deleted, previous)
	case command.Commit != nil && command.Commit.IsFinal: // Its version has no object to save.
	case command.Commit != nil && previous == nil:
		commit := command.Commit
		d.updateHistory(commit.Repo).unrecorded = model.LayerID{Repo: commit.Repo, Seq: commit.ExpectedSeq + 1, EffectID: commit.Effect.Change.EffectID}
	case command.Commit != nil && isApplied && len(command.Commit.Effect.Change.AddedExtents) > 0:
		updated := d.updateHistory(previous.State.ID)
		updated.beforeExtents = append(updated.beforeExtents, previous)
	}
	for _, record := range deleted {
		if !entry.IsCommitted {
			d.updateHistory(record.State.ID).beforeDeletion = record
		}
	}
}

// deletionObserver is a catalog.Observer that sets history.isDeleted.
type deletionObserver struct{ disk *Disk }

func (o deletionObserver) OnRepositoryChange(repository *model.Repository) {
	if repository.Phase == model.Deleted {
		o.disk.updateHistory(repository.State.ID).isDeleted = true
	}
}

func (deletionObserver) OnExtentChange(catalog.PublishedExtent)      {}
func (deletionObserver) OnExtentDrop(catalog.ExtentKey)              {}
func (deletionObserver) OnStageClose(uint64, uint64, []model.Extent) {}
func (deletionObserver) OnCollectionDue()                            {}
func (deletionObserver) OnExpiryChange(int64)                        {}
