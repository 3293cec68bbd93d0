package catalog

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// The cost of replaying logged effects, in bytes. See journal/design/cold-repositories.md.
const (
	maxReplayCost  = 32 << 20
	effectReadCost = 4 << 10
)

// Checkpoint is the work that makes the catalog durable at one log index. It stays
// valid, and may be read by another goroutine, while the catalog applies later entries.
type Checkpoint struct {
	// Databases must be durable before the rows are stored.
	Databases []DatabaseUpdate
	// Unpinned lists the repositories that have lost a pinned version, each at its current Seq.
	Unpinned []model.LayerID
	// Released lists the repositories whose database can be removed.
	Released []model.RepoID
	rows     []dirtyRow
	attempts attemptLog
}

// DatabaseUpdate lists the logged effects to apply to the database of Repo.
type DatabaseUpdate struct {
	Repo    model.RepoID
	Effects LoggedEffects
}

// GetDatabaseUpdate returns what brings the database of an unreleased repository to its Seq.
func (c *Catalog) GetDatabaseUpdate(repository *model.Repository) DatabaseUpdate {
	return DatabaseUpdate{Repo: repository.State.ID, Effects: c.GetLoggedEffects(repository)}
}

// GetPendingReleases returns the set of repositories whose release the last finished checkpoint lacks.
func (c *Catalog) GetPendingReleases() map[model.RepoID]bool {
	isPending := make(map[model.RepoID]bool, len(c.released))
	for _, id := range c.released {
		isPending[id] = true
	}
	return isPending
}

// NeedsCheckpoint reports whether activating some repository would replay too much of the log, or the feeds hold too much memory.
func (c *Catalog) NeedsCheckpoint() bool { return c.needsCheckpoint }

// BeginCheckpoint captures the state at the applied index. It supersedes an unfinished checkpoint.
func (c *Catalog) BeginCheckpoint() *Checkpoint {
	c.moveOutboxToRows()
	checkpoint := &Checkpoint{Released: c.released, rows: c.captureRows(), attempts: *c.attempts}
	c.needsCheckpoint, c.unsavedFeedBytes = false, 0
	for id, logged := range c.effects {
		logged.uncapturedCost = 0
		c.effects[id] = logged
		checkpoint.Databases = append(checkpoint.Databases, c.GetDatabaseUpdate(c.GetRepository(id)))
	}
	for id := range c.unpinned {
		checkpoint.Unpinned = append(checkpoint.Unpinned, model.LayerID{Repo: id, Seq: c.GetRepository(id).State.Seq})
	}
	return checkpoint
}

// ListRows yields the rows to write to the Store atomically. A nil value deletes its key.
func (p *Checkpoint) ListRows() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if !yield(attemptLogKey, appendValue(nil, &p.attempts)) {
			return
		}
		slices.SortFunc(p.rows, func(a, b dirtyRow) int { return strings.Compare(a.key, b.key) })
		for _, row := range p.rows {
			var value []byte
			if row.value != nil {
				value = appendValue(nil, row.value)
			}
			if !yield(row.key, value) {
				return
			}
		}
	}
}

// FinishCheckpoint frees the memory of what checkpoint has made durable.
func (c *Catalog) FinishCheckpoint(checkpoint *Checkpoint) {
	c.dropCapturedRows()
	maps.DeleteFunc(c.unpinned, func(_ model.RepoID, index uint64) bool { return index <= c.captured })
	c.released = c.released[len(checkpoint.Released):]
	for _, update := range checkpoint.Databases {
		logged := c.effects[update.Repo] // After SkipEffects, it has none of the effects of update.
		appliedCount := logged.CountThrough(update.Effects.FirstSeq - 1 + uint64(len(update.Effects.Indexes)))
		c.removeEffects(update.Repo)
		if len(logged.Indexes) <= appliedCount {
			continue
		}
		c.effects[update.Repo] = logged.Skip(appliedCount)
	}
}

func (c *Catalog) removeEffects(id model.RepoID) {
	if c.effects[id].FirstSeq == 1 {
		c.newDatabaseCount--
	}
	delete(c.effects, id)
}

// CountNewDatabases returns the number of databases that the next checkpoint creates.
func (c *Catalog) CountNewDatabases() int { return c.newDatabaseCount }

// DecodeRepositoryRow returns the record in a stored row, or nil if the row is of another table.
func DecodeRepositoryRow(key string, value []byte) *model.Repository {
	if key[:1] != repositoryTable {
		return nil
	}
	return decodeRow[model.Repository](key, value)
}
