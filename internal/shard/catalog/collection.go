package catalog

import (
	"math"

	"gitfleet/internal/model"
)

// An extent is dropped once neither its live repository nor a pin can see it. No command takes more
// than maxCollectionSteps for that, each a few seeks. It leaves the rest as a row of
// collectionTable, which Collect commands continue. See journal/design/bounded-apply.md.
//
// A log may still hold commands of cluster version 1, which another replica has applied without that
// table and retiredTable. So until the shard's first later command, each sweeps the whole repository.
const maxCollectionSteps = 256

// The kinds of rows in collectionTable.
const (
	// sweepTask is followed by a key prefix of extentTable. Its value is the next key after that prefix.
	sweepTask = collectionTable + "s"
	// unpinTask is followed by a repository id and a seq, the argument of collectRetiredAfter.
	unpinTask = collectionTable + "u"
)

// beginCollection precedes each command.
func (c *Catalog) beginCollection(version model.ClusterVersion) {
	c.remainingSteps = math.MaxInt
	if c.hasRetiredIndex || version >= model.ClusterVersion2 {
		c.remainingSteps = maxCollectionSteps
	}
	if !c.hasRetiredIndex && version >= model.ClusterVersion2 {
		c.hasRetiredIndex = true
		c.putRow(retiredIndexKey, new(numberRow))
		c.sweepExtents("", "")
	}
}

// NeedsCollection reports whether the leader has to propose Collect.
func (c *Catalog) NeedsCollection() bool {
	_, task := findFirstRow[cursorRow](&c.overlay, collectionTable, "")
	return task != nil
}

func (c *Catalog) continueCollection() {
	for c.remainingSteps > 0 {
		suffix, cursor := findFirstRow[cursorRow](&c.overlay, collectionTable, "")
		if cursor == nil {
			return
		}
		c.removeRow(collectionTable + suffix)
		if kind, argument := collectionTable+suffix[:1], suffix[1:]; kind == sweepTask {
			c.sweepExtents(argument, string(*cursor))
		} else {
			c.collectRetiredAfter(parseRepoID(argument), parseNumber(argument[len(model.RepoID{}):]))
		}
		c.remainingSteps--
	}
}

func (c *Catalog) deferCollection(task, cursor string) {
	c.putRow(task, new(cursorRow(cursor)))
	c.observer.OnCollectionDue()
}

// sweepExtents reviews the extents whose key has prefix, from the suffix start.
func (c *Catalog) sweepExtents(prefix, start string) {
	var ids []model.RepoID
	var rows []*extentRow
	next := ""
	for suffix, row := range scanRows[extentRow](&c.overlay, extentTable+prefix, start) {
		if len(rows) >= c.remainingSteps {
			next = suffix
			break
		}
		ids, rows = append(ids, parseRepoID(prefix+suffix)), append(rows, row)
	}
	c.remainingSteps -= len(rows)
	for index, row := range rows {
		c.checkExtentRetention(ids[index], *row)
	}
	if next != "" {
		c.deferCollection(sweepTask+prefix, next)
	}
}

// checkExtentRetention drops an extent that nothing can see, and indexes one that only pins can see.
// A deletion counts as an effect that retires every extent.
func (c *Catalog) checkExtentRetention(id model.RepoID, row extentRow) {
	repository := c.GetRepository(id)
	if IsReleased(repository) {
		c.dropExtent(id, &row)
		return
	}
	reviewed := row
	if row.RetiredSeq == 0 {
		if repository.Phase != model.Deleted {
			return
		}
		reviewed.RetiredSeq = repository.State.Seq + 1
	}
	if repository.PinCount == 0 || c.findPinnedSeq(id, row.AddedSeq) >= reviewed.RetiredSeq {
		c.dropExtent(id, &row)
	} else if key := makeRetiredKey(id, &reviewed); c.hasRetiredIndex && getRow[numberRow](&c.overlay, key) == nil {
		c.putRow(makeExtentKey(id, row.Extent.ID), &reviewed)
		c.insertRow(key, new(numberRow))
	}
}

func (c *Catalog) dropExtent(id model.RepoID, row *extentRow) {
	c.removeRow(makeExtentKey(id, row.Extent.ID))
	if key := makeRetiredKey(id, row); row.RetiredSeq != 0 && getRow[numberRow](&c.overlay, key) != nil {
		c.removeRow(key)
	}
	c.observer.OnExtentDrop(ExtentKey{Repo: id, Extent: row.Extent.ID})
}

// collectUnpinned follows the removal of the last pin at seq.
func (c *Catalog) collectUnpinned(id model.RepoID, seq uint64) {
	if c.hasRetiredIndex {
		c.collectRetiredAfter(id, seq)
	} else {
		c.sweepExtents(string(id[:]), "")
	}
}

// collectRetiredAfter drops the unpinned extents that were retired after seq and by the next pin. Of
// those with one RetiredSeq it reads the newest first, since a pin that sees one sees the older ones.
func (c *Catalog) collectRetiredAfter(id model.RepoID, seq uint64) {
	// This seek also adds the removed row to the shadowed ranges, so no later one steps over many.
	nextPinnedSeq := c.findPinnedSeq(id, seq)
	for ; c.remainingSteps > 0; c.remainingSteps-- {
		suffix, found := findFirstRow[numberRow](&c.overlay, makeRepoKey(retiredTable, id), appendNumber("", seq+1))
		if found == nil {
			return
		}
		row := getRow[extentRow](&c.overlay, makeExtentKey(id, parseRetiredExtent(suffix)))
		switch {
		case row.RetiredSeq > nextPinnedSeq:
			return
		case c.findPinnedSeq(id, row.AddedSeq) < row.RetiredSeq:
			seq = row.RetiredSeq
		default:
			c.dropExtent(id, row)
		}
	}
	c.deferCollection(appendNumber(makeRepoKey(unpinTask, id), seq), "")
}

// findPinnedSeq returns the first pinned seq of a repository that is at least seq, or math.MaxUint64.
func (c *Catalog) findPinnedSeq(id model.RepoID, seq uint64) uint64 {
	if suffix, row := findFirstRow[numberRow](&c.overlay, makeRepoKey(pinnedSeqTable, id), appendNumber("", seq)); row != nil {
		return parseNumber(suffix)
	}
	return math.MaxUint64
}
