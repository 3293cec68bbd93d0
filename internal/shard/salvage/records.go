package salvage

import (
	"iter"
	"math"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// getFallbackName returns the name of a repository whose own one is unknown or taken.
func getFallbackName(id model.RepoID) string { return "salvaged/" + id.String() }

// getRecord returns the catalog's record of id in any phase, or nil.
func (d *Disk) getRecord(id model.RepoID) *model.Repository {
	if c := d.catalogs[id.Shard()]; c != nil {
		return c.GetRepository(id)
	}
	return nil
}

func (d *Disk) getHistory(id model.RepoID) history {
	if found := d.histories[id]; found != nil {
		return *found
	}
	return history{}
}

// selectRecords sets d.records to the repositories that are live, or not known to be deleted.
func (d *Disk) selectRecords() {
	isTaken := map[string]bool{}
	addRecord := func(record model.Repository) (name string) {
		if record.Name == "" || isTaken[record.Name] {
			record.Name = getFallbackName(record.State.ID)
		}
		d.records, isTaken[record.Name] = append(d.records, &record), true
		return record.Name
	}
	for _, c := range d.catalogs {
		for record := range c.ListByName("", "") {
			addRecord(*record)
		}
	}
	d.selectDroppedHistories(addRecord)
	hasData := map[model.RepoID]bool{}
	for id, logged := range d.histories {
		hasData[id] = true
		if current := d.getRecord(id); logged.beforeDeletion != nil && (current == nil || current.Phase != model.Live) {
			d.addWarning("%s is included as %s, although the node may have deleted it last", logged.beforeDeletion.Name, addRecord(*logged.beforeDeletion))
		}
	}
	for _, id := range repodb.ListRepositories(d.directory) {
		hasData[id] = true
	}
	for id := range hasData {
		if d.getRecord(id) == nil && !d.getHistory(id).isDeleted && d.dropped[id] == nil {
			d.addWarning("%s has data but no record, so it lacks its name, its settings and whatever it inherited", addRecord(d.inferRecord(id)))
		}
	}
	slices.SortFunc(d.records, func(a, b *model.Repository) int { return strings.Compare(a.Name, b.Name) })
	slices.Sort(d.warnings)
}

// inferRecord returns a record for the newest version of a repository that the catalog does not know.
func (d *Disk) inferRecord(id model.RepoID) model.Repository {
	state := model.RepoState{ID: id, DefaultBranch: "main", Adoptions: model.AdoptsBranch | model.AdoptsFormat}
	layerID := d.getHistory(id).unrecorded
	if stored, err := d.loadNewestStoredLayer(id); err == nil && stored.Seq >= layerID.Seq {
		layerID = stored.GetSnapshot(id)
	}
	// A damaged database gets a version that cannot be read, so that the backup names it as omitted.
	state.Seq, state.EffectID = max(layerID.Seq, 1), layerID.EffectID
	loaded, err := d.loadLayer(state.GetLayerID())
	if err != nil {
		loaded, _ = d.loadNewestStoredLayer(id) // ListVersions tries that version too, and reports the failure.
	}
	if loaded != nil {
		adoptSettings(&state, loaded)
	}
	state.Adoptions = 0
	return model.Repository{State: state}
}

// adoptSettings infers from loaded those settings that state has left to its first write.
func adoptSettings(state *model.RepoState, loaded *layer.Layer) {
	var branches []string
	for entry := range layer.IterateRefEntries(loaded) {
		if len(entry.Ref.ID.Bytes()) == object.SHA256.Size() && state.Adoptions.Has(model.AdoptsFormat) {
			state.Format = object.SHA256
		}
		if branch, isBranch := strings.CutPrefix(entry.Ref.Name, protocol.BranchPrefix); isBranch && !entry.Ref.ID.IsZero() {
			branches = append(branches, branch)
		}
	}
	if state.Adoptions &^= model.AdoptsFormat; state.Adoptions.Has(model.AdoptsBranch) && len(branches) > 0 {
		state.DefaultBranch, state.Adoptions = model.ChooseDefaultBranch(branches), state.Adoptions&^model.AdoptsBranch
	}
}

// findVersionAhead returns listed at the newest version of its database, if that continues the catalog's history, or nil.
// A database can be a copy from a replica that was further on, or outlast damage to the log. It can also
// still have a history that a forced recovery has dropped, while the log has the pushes of the new one.
func (d *Disk) findVersionAhead(listed *model.Repository) *model.Repository {
	recorded := listed.State.GetLayerID()
	stored, err := d.loadNewestStoredLayer(recorded.Repo)
	if err != nil || stored.Seq <= recorded.Seq {
		return nil
	}
	if recorded.Seq > 0 {
		// A repository without an epoch has had only one history.
		earlier, err := repodb.Load(nil, d.getDatabaseRoot(recorded.Repo), recorded, recorded.Seq)
		if err == nil && earlier.EffectID != recorded.EffectID || err != nil && len(listed.State.Epochs) > 0 {
			return nil
		}
	}
	ahead := *listed
	ahead.State.Seq, ahead.State.EffectID = stored.Seq, stored.EffectID
	adoptSettings(&ahead.State, stored)
	return &ahead
}

// ListVersions yields the versions of a listed repository that may be readable, newest first.
func (d *Disk) ListVersions(listed *model.Repository) iter.Seq[*model.Repository] {
	id := listed.State.ID
	return func(yield func(*model.Repository) bool) {
		yieldVersion := func(record model.Repository, layerID model.LayerID) bool {
			record.Name, record.State.Seq, record.State.EffectID = listed.Name, layerID.Seq, layerID.EffectID
			return yield(&record)
		}
		if dropped := d.continuations[id]; dropped != nil && !d.yieldDroppedVersions(listed, dropped, yield) {
			return
		}
		if ahead := d.findVersionAhead(listed); ahead != nil && !yield(ahead) || !yield(listed) {
			return
		}
		oldest := listed
		for _, oldest = range slices.Backward(d.getHistory(id).beforeExtents) {
			if !yieldVersion(*oldest, oldest.State.GetLayerID()) {
				return
			}
		}
		// No record describes the versions before the checkpoint, at which a fork may have had another lineage.
		for seq := oldest.State.Seq; seq > 1 && oldest.ParentID.IsZero(); {
			stored, err := repodb.Load(nil, d.getDatabaseRoot(id), model.LayerID{Repo: id, Seq: seq - 1}, 0)
			if err != nil || !yieldVersion(*oldest, stored.GetSnapshot(id)) {
				return
			}
			seq = stored.Seq
		}
	}
}

// ListSharedVersions yields the versions that forks may inherit, on this disk or another: the pinned ones, the
// current one of each repository that has a pin, and the dropped ones, whose pins are unknown.
func (d *Disk) ListSharedVersions() iter.Seq[model.LayerID] {
	return func(yield func(model.LayerID) bool) {
		for _, dropped := range d.continuations {
			if slices.ContainsFunc(dropped.versions, func(version model.LayerID) bool { return !yield(version) }) {
				return
			}
		}
		for _, c := range d.catalogs {
			for record := range c.ListByID(model.RepoID{}) {
				seqs := c.ListPinnedSeqs(record.State.ID, 1, math.MaxInt)
				if len(seqs) > 0 && record.Phase == model.Live {
					seqs = append(seqs, record.State.Seq)
				}
				for _, seq := range seqs {
					if layerID, err := d.findVersion(record.State.ID, seq); err == nil && !yield(layerID) {
						return
					}
				}
			}
		}
	}
}
