package ingest

import (
	"context"
	"fmt"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
)

const (
	// maxRememberedBlobs bounds the memory that saves repeated checks of one blob.
	maxRememberedBlobs = 1 << 16
	// maxSearchedTrees bounds the memory of the search for a control file in the parents of a push.
	maxSearchedTrees = 30_000
)

// controlFile is a blob that a tree names as files.
type controlFile struct {
	id    object.ID
	files object.ControlFiles
}

// controlFileChecker checks the blobs that the new trees of an indexed pack name as control files.
type controlFileChecker struct {
	store      *odb.Store
	config     *pack.IndexerConfig
	index      *pack.Index
	violations *violations

	workBytes int64
	checked   map[controlFile]struct{}
	// storedFailures holds the failed blobs that the repository already has, under any name.
	storedFailures map[controlFile]*object.Violation
}

// checkBlob checks file, which is at position in the pack or else in the repository.
func (c *controlFileChecker) checkBlob(file controlFile, position uint32, isInPack bool) error {
	var size int64
	location, isStored := c.store.Find(file.id)
	if isInPack {
		size = c.index.GetEntry(position).Size
	} else {
		size = c.store.GetEntry(location).Size
	}
	violation, needsContent := file.files.CheckSize(size)
	if violation == nil && !needsContent || c.violations.isAdmitted(file.id) || !c.markChecked(file) {
		return nil
	}
	if needsContent {
		blob, err := c.loadObject(file.id, isStored)
		if err != nil {
			return err
		}
		violation = file.files.CheckContent(blob.Content)
		blob.Buffer.Release()
	}
	switch {
	case violation == nil:
	case isStored && len(c.storedFailures) < maxListedViolations:
		c.storedFailures[file] = violation
	default:
		c.violations.add(object.TypeBlob, file.id, violation)
	}
	return nil
}

// markChecked reports whether file still needs its check.
func (c *controlFileChecker) markChecked(file controlFile) bool {
	if _, found := c.checked[file]; found {
		return false
	}
	if c.checked == nil {
		c.checked, c.storedFailures = map[controlFile]struct{}{}, map[controlFile]*object.Violation{}
	} else if len(c.checked) == maxRememberedBlobs {
		clear(c.checked)
	}
	c.checked[file] = struct{}{}
	return true
}

// loadObject loads an object of the repository or, unless isStored is set, of the pack.
func (c *controlFileChecker) loadObject(id object.ID, isStored bool) (pack.Base, error) {
	store := c.store
	if !isStored {
		// This view is detached from the store's lookup hints, since the pack may still be rejected.
		packs := store.ListPacks()
		store = odb.NewStore(store.GetFormat(), store.GetCache(), append(packs[:len(packs):len(packs)], odb.NewPack(c.index, c.config.Stored)))
	}
	loaded, _, err := store.LoadBase(id.Bytes(), c.config.Space, c.chargeWork)
	if err == nil {
		// A cached object has no chain to charge, but it is parsed all the same.
		if err = c.chargeWork(int64(len(loaded.Content))); err != nil {
			loaded.Buffer.Release()
		}
	}
	return loaded, err
}

func (c *controlFileChecker) chargeWork(workBytes int64) error {
	if c.workBytes += workBytes; c.workBytes <= pack.BaseInflatedBytes {
		return c.config.Space.Account.Spend(workBytes)
	}
	return fmt.Errorf("%w: checking .gitmodules and .gitattributes reads more than %d bytes", pack.ErrLimitExceeded, int64(pack.BaseInflatedBytes))
}

// reportStoredFailures reports the stored blobs that failed, except those that a stored parent
// of the pushed commits already has as the same control file. Such a blob was admitted, or
// predates the check, and would otherwise block every later commit.
func (c *controlFileChecker) reportStoredFailures(ctx context.Context) error {
	if len(c.storedFailures) == 0 {
		return nil
	}
	var queue []object.ID
	isQueued := map[object.ID]bool{}
	enqueueTree := func(id object.ID) {
		if !isQueued[id] && len(queue) < maxSearchedTrees {
			isQueued[id], queue = true, append(queue, id)
		}
	}
	c.visitParentTrees(enqueueTree)
	for next := 0; next < len(queue) && len(c.storedFailures) > 0; next++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		tree, err := c.loadObject(queue[next], true)
		if err != nil {
			return err
		}
		for entries := c.store.GetFormat().IterateTree(tree.Content); entries.Next(); {
			if entry := &entries.Entry; entry.Mode.GetType() == object.TypeTree {
				enqueueTree(entry.GetID())
			} else {
				delete(c.storedFailures, controlFile{entry.GetID(), entry.GetControlFiles()})
			}
		}
		tree.Buffer.Release()
	}
	for file, violation := range c.storedFailures {
		c.violations.add(object.TypeBlob, file.id, violation)
	}
	return nil
}

// visitParentTrees visits the tree of each stored parent of the pack's commits.
func (c *controlFileChecker) visitParentTrees(visitTree func(object.ID)) {
	for position := range c.index.Len() {
		if c.index.GetType(position) != object.TypeCommit {
			continue
		}
		commit := c.index.GetCommit(position)
		for number := range commit.CountParents() {
			if parent, isStored := c.store.FindHash(c.index.GetHash(commit.GetParent(number))); isStored {
				visitTree(c.store.ListPacks()[parent.Pack].Index.GetID(c.store.GetCommit(parent).Tree))
			}
		}
	}
}
