package catalog

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
)

// From cluster version 5, usageTable has the sum of computeUsage over each namespace's records. A shard with older
// records adds them in the order of their ids, a page with each command. See journal/design/large-namespaces.md.

// UsagePageSize bounds the records that one command or one ReadUncountedUsage counts.
const UsagePageSize = 256

// lastRepoID is not before any id.
var lastRepoID = model.RepoID(slices.Repeat([]byte{0xff}, len(model.RepoID{})))

// usageTracker collects what the current command changes. It observes the rows, so no operation can bypass it.
type usageTracker struct {
	// countedUntil is nil until the first command of cluster version 5. The counters include the ids up to it.
	countedUntil *model.RepoID
	changes      []recordChange
}

// recordChange has a record as it was before the current command, or nil, and the change of its extents' sizes.
type recordChange struct {
	id     model.RepoID
	before *model.Repository
	files  model.FileUsage
}

func addExtentUsage(files *model.FileUsage, row *extentRow, sign int64) {
	if row == nil {
		return
	}
	if files.Bytes += sign * row.Extent.Size; row.RetiredSeq != 0 {
		files.RetiredBytes += sign * row.Extent.Size
	}
}

// trackUsage precedes the replacement of the row under key by value.
func (o *overlay) trackUsage(key string, value any, isNew bool) {
	table := key[:1]
	if o.usage.countedUntil == nil || table != repositoryTable && table != extentTable {
		return
	}
	id := parseRepoID(key[1:])
	index := len(o.usage.changes) - 1
	for index >= 0 && o.usage.changes[index].id != id {
		index--
	}
	if index < 0 {
		index, o.usage.changes = len(o.usage.changes), append(o.usage.changes, recordChange{id: id})
		if !isNew || table != repositoryTable {
			o.usage.changes[index].before = getRow[model.Repository](o, makeRepoKey(repositoryTable, id))
		}
	}
	if table == extentTable {
		row, _ := value.(*extentRow)
		addExtentUsage(&o.usage.changes[index].files, row, 1)
		addExtentUsage(&o.usage.changes[index].files, getRow[extentRow](o, key), -1)
	}
}

// beginUsage precedes the operation of a command.
func (c *Catalog) beginUsage() {
	if c.usage.countedUntil == nil && c.version >= model.ClusterVersion5 {
		c.usage.countedUntil = new(model.RepoID)
	}
	if until := c.usage.countedUntil; until != nil && *until != lastRepoID {
		records, next := c.readUncountedRecords(*until)
		c.usage.countedUntil = nil // The records are not yet in the counters, so their rewrite is no change.
		for _, repository := range records {
			if !repository.Files.IsZero() {
				c.putRow(makeRepoKey(repositoryTable, repository.State.ID), repository)
			}
			c.addUsage(repository.Name, computeUsage(repository))
		}
		c.usage.countedUntil = &next
		c.putRow(usageProgressKey, &next)
	}
}

// finishUsage follows the operation of a command. It also sets the LiveIndex and Files of the changed records.
func (c *Catalog) finishUsage() {
	for _, change := range c.usage.changes {
		before, after := cmp.Or(change.before, &absentRecord), c.GetRepository(change.id)
		isCounted := slices.Compare(change.id[:], c.usage.countedUntil[:]) <= 0
		if after != nil {
			liveIndex, files := after.LiveIndex, before.Files
			if after.Phase == model.Live && before.Phase != model.Live {
				liveIndex = c.applied
			}
			if isCounted {
				files = model.FileUsage{Bytes: files.Bytes + change.files.Bytes, RetiredBytes: files.RetiredBytes + change.files.RetiredBytes}
			}
			if isCounted && after.Phase == model.Deleted {
				files.DeletedRowBytes = computeRowBytes(before)
			}
			if liveIndex != after.LiveIndex || files != after.Files {
				after = new(*after)
				after.LiveIndex, after.Files = liveIndex, files
				c.putRow(makeRepoKey(repositoryTable, change.id), after)
			}
		}
		if after = cmp.Or(after, &absentRecord); isCounted {
			difference := computeUsage(after)
			difference.Add(computeUsage(before), -1)
			c.addUsage(cmp.Or(after.Name, before.Name), difference)
		}
	}
	clear(c.usage.changes)
	c.usage.changes = c.usage.changes[:0]
}

// absentRecord counts for nothing.
var absentRecord = model.Repository{Phase: model.Deleted}

func (c *Catalog) addUsage(name string, difference model.Usage) {
	if difference == (model.Usage{}) {
		return
	}
	namespace := model.GetNamespace(name)
	usage, _ := c.GetCountedUsage(namespace)
	if usage.Add(difference, 1); usage == (model.Usage{}) {
		c.removeRow(usageTable + namespace)
	} else {
		c.putRow(usageTable+namespace, &usage)
	}
}

// computeRowBytes estimates the packs in the database of repository.
func computeRowBytes(repository *model.Repository) int64 {
	if repository.Phase == model.Deleted {
		return repository.Files.DeletedRowBytes
	}
	return max(repository.SizeBytes-(repository.Files.Bytes-repository.Files.RetiredBytes), 0)
}

func computeUsage(repository *model.Repository) (usage model.Usage) {
	switch own := (model.PhaseUsage{RepoCount: 1, DiskBytes: repository.Files.Bytes + computeRowBytes(repository)}); {
	case repository.Phase == model.Live:
		usage.Live = own
	case repository.Phase == model.Restorable:
		usage.Restorable = own
	case repository.Phase != model.PendingFork && repository.PinCount > 0:
		usage.DeletedAncestors = own
	}
	return usage
}

// readUncountedRecords returns a page of the records after afterID, with their Files, and the id at which it ends.
func (c *Catalog) readUncountedRecords(afterID model.RepoID) (records []*model.Repository, end model.RepoID) {
	for stored := range c.ListByID(afterID) {
		repository := new(*stored)
		if repository.Files = (model.FileUsage{}); repository.State.Seq > 0 {
			for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, repository.State.ID), "") {
				addExtentUsage(&repository.Files, row, 1)
			}
		}
		// The SizeBytes of a deleted ancestor may count files that no fork needed, and that are gone.
		if repository.Phase == model.Deleted && repository.Files.Bytes == 0 {
			repository.Files.DeletedRowBytes = repository.SizeBytes
		}
		if records = append(records, repository); len(records) == UsagePageSize {
			return records, repository.State.ID
		}
	}
	return records, lastRepoID
}

// GetCountedUsage returns the usage of the namespace's records up to countedUntil, which is nil if that is all.
func (c *Catalog) GetCountedUsage(namespace string) (usage model.Usage, countedUntil *model.RepoID) {
	if stored := getRow[model.Usage](&c.overlay, usageTable+namespace); stored != nil {
		usage = *stored
	}
	if c.usage.countedUntil != nil && *c.usage.countedUntil == lastRepoID {
		return usage, nil
	}
	return usage, cmp.Or(c.usage.countedUntil, new(model.RepoID))
}

// ReadUncountedUsage adds the namespace's records among a page after afterID to usage. It returns the next afterID, or nil.
func (c *Catalog) ReadUncountedUsage(namespace string, afterID model.RepoID, usage *model.Usage) *model.RepoID {
	records, end := c.readUncountedRecords(afterID)
	for _, repository := range records {
		if model.GetNamespace(repository.Name) == namespace {
			usage.Add(computeUsage(repository), 1)
		}
	}
	if end == lastRepoID {
		return nil
	}
	return &end
}

// HasUncountedRecords reports whether a command of cluster version 5 would add a record to the usage counters.
func (c *Catalog) HasUncountedRecords() bool {
	countedUntil := cmp.Or(c.usage.countedUntil, new(model.RepoID))
	if *countedUntil != lastRepoID {
		for range c.ListByID(*countedUntil) {
			return true
		}
	}
	return false
}

// SumCountedUsage adds up GetCountedUsage of all namespaces.
func (c *Catalog) SumCountedUsage() (total model.Usage) {
	for _, usage := range scanRows[model.Usage](&c.overlay, usageTable, "") {
		total.Add(*usage, 1)
	}
	return total
}
