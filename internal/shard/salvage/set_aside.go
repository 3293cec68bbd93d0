package salvage

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/worker/repodb"
)

// droppedHistory is a database that a forced recovery has set aside.
type droppedHistory struct {
	// record describes the last version that the log kept.
	record model.Repository
	// databaseRoot is a data directory with a copy of the database.
	databaseRoot string
	// versions has those after record, oldest first. It is not empty.
	versions []model.LayerID
}

// openArchives sets d.dropped and d.extentDirectories.
func (d *Disk) openArchives() {
	archives, err := setaside.ListArchives(d.directory)
	if err != nil {
		d.addDamage("writes that a forced recovery has set aside cannot be read: %v", err)
	}
	for _, archive := range archives {
		d.extentDirectories = append(d.extentDirectories, archive.GetExtentDirectory())
		for index := range archive.Entries {
			entry := &archive.Entries[index]
			if err := d.openDroppedHistory(archive, entry); err != nil {
				d.addDamage("the database of repository %s (%q) in %s cannot be read: %v", entry.Record.State.ID, entry.Record.Name, archive.Directory, err)
			}
		}
	}
}

func (d *Disk) openDroppedHistory(archive *setaside.Archive, entry *setaside.Entry) error {
	if err := d.createLinkDirectory(); err != nil {
		return err
	}
	id := entry.Record.State.ID
	dropped := &droppedHistory{record: entry.Record, databaseRoot: filepath.Join(d.linkDirectory, setaside.DirectoryName, filepath.Base(archive.Directory))}
	if err := archive.CopyDatabase(entry, dropped.databaseRoot); err != nil {
		return err
	}
	versions, err := repodb.ListVersions(dropped.databaseRoot, id)
	if err != nil {
		return err
	}
	if last := len(versions) - 1; last >= 0 {
		if newest, err := repodb.Load(nil, dropped.databaseRoot, versions[last], 0); err == nil && isFinalVersion(newest) {
			versions = versions[:last]
		}
	}
	if state := &dropped.record.State; state.Seq != entry.RecoveredSeq { // The record is of a snapshot with later effects.
		state.Seq, state.EffectID = entry.RecoveredSeq, 0
	}
	dropped.versions = slices.DeleteFunc(versions, func(version model.LayerID) bool { return version.Seq <= entry.RecoveredSeq })
	// A second recovery sets a file aside again if no write has rewound it.
	isRepeated := func(other *droppedHistory) bool { return other.getNewestVersion() == dropped.getNewestVersion() }
	if len(dropped.versions) > 0 && !slices.ContainsFunc(d.dropped[id], isRepeated) {
		d.dropped[id] = append(d.dropped[id], dropped)
	}
	return nil
}

func (h *droppedHistory) getNewestVersion() model.LayerID { return h.versions[len(h.versions)-1] }

// selectDroppedHistories makes each dropped history the continuation of its repository, if that is live and has had no
// other write since. It passes the others to addRecord under another id, because a backup has one record for each.
func (d *Disk) selectDroppedHistories(addRecord func(model.Repository) string) {
	for id, histories := range d.dropped {
		current := d.getRecord(id)
		for _, dropped := range histories {
			if current != nil && current.Phase == model.Live && current.State.Seq == dropped.record.State.Seq && d.continuations[id] == nil {
				d.continuations[id] = dropped
				continue
			}
			record, alias := dropped.record, dropped.computeAlias()
			if record.CreatedAt == 0 {
				record.State.DefaultBranch, record.State.Adoptions = "main", model.AdoptsBranch|model.AdoptsFormat
			}
			record.Phase, record.State.ID = model.Live, alias
			d.continuations[alias] = dropped
			d.addWarning("%s has the writes that a forced recovery dropped from repository %s (%q)", addRecord(record), id, dropped.record.Name)
		}
	}
}

// computeAlias returns a repository id of the same shard, which is the same in every salvage.
func (h *droppedHistory) computeAlias() model.RepoID {
	const shardBytes = 4
	alias := h.record.State.ID
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(alias[:], h.getNewestVersion().EffectID))
	copy(alias[shardBytes:], hash[:])
	return alias
}

// resolveAlias returns layerID with the repository id under which this disk stores it.
func (d *Disk) resolveAlias(layerID model.LayerID) model.LayerID {
	if dropped := d.continuations[layerID.Repo]; dropped != nil {
		layerID.Repo = dropped.record.State.ID
	}
	return layerID
}

// yieldDroppedVersions yields listed at each version of dropped, newest first, and returns false if yield did.
func (d *Disk) yieldDroppedVersions(listed *model.Repository, dropped *droppedHistory, yield func(*model.Repository) bool) bool {
	for _, version := range slices.Backward(dropped.versions) {
		later := *listed
		later.State.Seq, later.State.EffectID = version.Seq, version.EffectID
		if loaded, err := d.loadLayer(version); err == nil { // Otherwise the backup reports the failure.
			adoptSettings(&later.State, loaded)
		}
		if !yield(&later) {
			return false
		}
	}
	return true
}

// listDatabaseRoots returns the data directories that may have a database of id, the replica's own first.
func (d *Disk) listDatabaseRoots(id model.RepoID) []string {
	roots := []string{d.getDatabaseRoot(id)}
	for _, dropped := range d.dropped[id] {
		roots = append(roots, dropped.databaseRoot)
	}
	return roots
}

// readFirstDirectory returns the first result of read that is no failure, or else the first failure.
func readFirstDirectory[T any](directories []string, read func(directory string) (T, error)) (result T, firstErr error) {
	for _, directory := range directories {
		result, err := read(directory)
		if err == nil {
			return result, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return result, firstErr
}
