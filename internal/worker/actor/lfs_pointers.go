package actor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
)

// A write adds a pointer if one of its final targets reaches the blob, and no ref did before. Whether the blob was
// stored, and in which pack, does not matter. Every push, landing and merge passes this one check, in decideTargets.
// See journal/design/lfs-pointer-check.md.

// maxNearWalkCost bounds the walk that excludes only the nearest refs.
const maxNearWalkCost revwalk.Cost = 20_000_000

var errNearWalkCost = errors.New("the walk has exceeded maxNearWalkCost")

// pointerCheck finds the dangling pointers that one push adds.
type pointerCheck struct {
	*push
	ctx    context.Context
	walker *revwalk.Walker
	// isForbidden selects among the pointers to missing objects.
	isForbidden func(lfs.Pointer) bool
	// added has every object that the push adds, and may have others.
	added revwalk.Set
}

// checkLFSPointers rejects every update that is no deletion if the push adds a pointer to a missing object, and
// either the repository requires objects or a prune has removed that object during its protection.
func (p *push) checkLFSPointers(ctx context.Context) error {
	d := p.effectBuilder
	mode := d.state.LFSMode.Advance(&d.change)
	// The dry run of a gateway of release 0.5 does not list the objects that it will copy.
	if p.isRejected() || p.isDryRun() && d.clusterVersion < model.ClusterVersion6 && len(p.mutation.Landing.CopiedLFSObjects) == 0 {
		return nil
	}
	if mode == model.LFSRequired {
		return p.rejectAddedPointer(ctx, func(lfs.Pointer) bool { return true }, "or turn require_lfs_objects off")
	}
	if !lfsstore.HasEntries(p.store.ListPacks()) {
		return nil
	}
	if d.state.Collected.End > 0 || d.change.Collection != nil {
		if err := p.rejectAddedPointer(ctx, p.newProtectionTest(), "because a prune has removed it"); err != nil {
			return err
		}
	}
	if mode != model.LFSUnset || p.isRejected() {
		return nil
	}
	// The objects come from merges. The first write that uses one, and adds no dangling pointer, counts as their upload.
	check := p.newPointerCheck(ctx, func(lfs.Pointer) bool { return true })
	if _, isDangling, err := check.findDanglingPointer(false); isDangling || err != nil {
		return err
	}
	linked, err := lfsstore.SelectLinked(ctx, p.store, check.added.All())
	p.countsAsLFSUpload = linked.Len() > 0
	return err
}

// newProtectionTest returns a function that reports whether a client was promised the object of a pointer until a later time.
func (p *push) newProtectionTest() func(lfs.Pointer) bool {
	var ends []uint32
	isListed := false
	return func(pointer lfs.Pointer) bool {
		if !isListed {
			ends, isListed = lfsstore.ListProtectionEnds(p.store, p.effectBuilder.effect.Time/1000), true
		}
		key := pointer.OID.GetKey(p.store.GetFormat())
		return slices.ContainsFunc(ends, func(end uint32) bool {
			id := lfs.MaskProtection(key, end)
			return p.store.HasUnrestrictedCopy(id.Bytes())
		})
	}
}

func (p *push) rejectAddedPointer(ctx context.Context, isForbidden func(lfs.Pointer) bool, advice string) error {
	check := p.newPointerCheck(ctx, isForbidden)
	blob, isDangling, err := check.findDanglingPointer(true)
	if !isDangling || err != nil {
		return err
	}
	pointer, _, readErr := lfsstore.ReadPointer(p.store, blob)
	name, err := check.findAddedPath(p.store.GetID(blob))
	reason := fmt.Sprintf("%s: %.1000q points to %s of %d bytes; upload it with git lfs push --all, %s",
		protocol.MissingLFSObjectReason, name, pointer.OID, pointer.Size, advice)
	for index, update := range p.iterateRemaining {
		if !update.New.IsZero() {
			p.rejectUpdate(index, reason)
		}
	}
	return errors.Join(readErr, err)
}

func (p *push) newPointerCheck(ctx context.Context, isForbidden func(lfs.Pointer) bool) *pointerCheck {
	return &pointerCheck{push: p, ctx: ctx, walker: p.newWalker(ctx), isForbidden: isForbidden}
}

// findDanglingPointer returns a forbidden pointer blob that the push adds. It tests ever smaller supersets of the
// added objects, the cheapest first. With maySkipWalk, c.added can stay empty if there is no such blob.
func (c *pointerCheck) findDanglingPointer(maySkipWalk bool) (blob odb.Location, found bool, err error) {
	d := c.effectBuilder
	defaultBranch, _ := d.refs.Find(protocol.BranchPrefix + d.state.DefaultBranch)
	var newIDs []object.ID
	nearIDs := []object.ID{defaultBranch.ID}
	for _, update := range c.iterateRemaining {
		if nearIDs = append(nearIDs, update.Old); update.New != update.Old {
			newIDs = append(newIDs, update.New)
		}
	}
	var dangling revwalk.Set
	// If the push has most of the objects, as an import does, reading all small blobs is cheaper than reading its trees.
	if packs := c.store.ListPacks(); maySkipWalk && countObjects(packs) > 2*countObjects(d.store.ListPacks()) {
		if dangling, err = c.selectDangling(lfsstore.IteratePacks(c.store, 0, len(packs))); err != nil || dangling.Len() == 0 {
			return blob, false, err
		}
	}
	selectAdded := func(walker *revwalk.Walker, excludedIDs []object.ID) (err error) {
		if c.added, err = c.selectObjects(walker, newIDs, excludedIDs); err == nil {
			dangling, err = c.selectDangling(c.added.All())
		}
		return err
	}
	err = selectAdded(revwalk.NewWalker(c.store, c.limitNearWalk), nearIDs)
	if !errors.Is(err, errNearWalkCost) && (err != nil || dangling.Len() == 0) {
		return blob, false, err
	}
	earlierIDs := listTargets(d.refs)
	if err := selectAdded(c.walker, earlierIDs); err != nil || dangling.Len() == 0 {
		return blob, false, err
	}
	blob = slices.MinFunc(slices.Collect(dangling.All()), c.compareIDs)
	if _, isStored := d.store.Find(c.store.GetID(blob)); !isStored {
		return blob, true, nil
	}
	// The selection may have what an earlier ref has at another path or in an older commit.
	reachable, err := c.selectObjects(c.walker, earlierIDs, nil)
	if dangling.RemoveAll(&reachable); err != nil || dangling.Len() == 0 {
		return blob, false, err
	}
	return slices.MinFunc(slices.Collect(dangling.All()), c.compareIDs), true, nil
}

// compareIDs orders what a rejection may name. The order of locations would reveal which objects are stored but hidden.
func (c *pointerCheck) compareIDs(first, second odb.Location) int {
	return bytes.Compare(c.store.GetHash(first), c.store.GetHash(second))
}

func (c *pointerCheck) limitNearWalk(spent revwalk.Cost) error {
	if spent > maxNearWalkCost {
		return errNearWalkCost
	}
	return c.ctx.Err()
}

func countObjects(packs []*odb.Pack) (count int64) {
	for _, stored := range packs {
		count += int64(stored.Index.Len())
	}
	return count
}

// selectObjects returns the objects that includedIDs reach, except most of those that excludedIDs reach. It ignores zero ids.
func (c *pointerCheck) selectObjects(walker *revwalk.Walker, includedIDs, excludedIDs []object.ID) (_ revwalk.Set, err error) {
	commits := &revwalk.Range{OrdersByPack: true}
	var contents []odb.Location
	if commits.Include, contents, err = c.locateTargets(includedIDs); err == nil {
		commits.Exclude, _, err = c.locateTargets(excludedIDs)
	}
	var selection revwalk.Selection
	if err == nil && len(commits.Include) > 0 {
		err = walker.SelectRange(&selection, commits, protocol.Filter{})
	}
	for index := 0; index < len(contents) && err == nil; index++ {
		err = walker.SelectObject(&selection, contents[index], protocol.Filter{})
	}
	return selection.Objects, err
}

// locateTargets peels ids, and returns the distinct commits and the distinct other objects.
func (c *pointerCheck) locateTargets(ids []object.ID) (commits, contents []odb.Location, err error) {
	var visited revwalk.Set
	for _, id := range ids {
		if id.IsZero() {
			continue
		}
		location, err := c.store.Locate(id)
		if err == nil {
			location, err = c.walker.Peel(location, new(revwalk.Set))
		}
		switch {
		case err != nil:
			return nil, nil, err
		case !visited.Add(location):
		case c.store.GetType(location) == object.TypeCommit:
			commits = append(commits, location)
		default:
			contents = append(contents, location)
		}
	}
	return commits, contents, nil
}

// selectDangling returns the forbidden pointers among locations for which git-lfs would request a missing object.
func (c *pointerCheck) selectDangling(locations iter.Seq[odb.Location]) (dangling revwalk.Set, err error) {
	isCopied := map[lfs.OID]bool{}
	if c.isDryRun() {
		for _, oid := range c.mutation.Landing.CopiedLFSObjects {
			isCopied[oid] = true
		}
	}
	err = visibility.NewChecker(c.ctx, c.store).VisitDanglingPointers(locations, func(blob odb.Location, pointer lfs.Pointer) error {
		if isCopied[pointer.OID] || !c.isForbidden(pointer) {
			return nil
		}
		_, isPointer, err := lfsstore.ReadPointer(c.store, blob)
		if isPointer {
			dangling.Add(blob)
		}
		return err
	})
	return dangling, err
}

// findAddedPath returns a path of the blob id in a commit of c.added, or else the id.
func (c *pointerCheck) findAddedPath(id object.ID) (string, error) {
	type directory struct {
		name string
		id   object.ID
	}
	store := c.store
	var pending []directory
	for _, location := range slices.SortedFunc(c.added.All(), c.compareIDs) {
		if store.GetType(location) == object.TypeCommit {
			pending = append(pending, directory{id: store.ListPacks()[location.Pack].Index.GetID(store.GetCommit(location).Tree)})
		}
	}
	var visited revwalk.Set
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		location, found := store.Find(next.id)
		if !found || !c.added.Contains(location) || !visited.Add(location) {
			continue
		}
		content, buffer, err := store.Load(location, store.NewSpace(pack.MaxMetadataBytes))
		if err != nil {
			return "", err
		}
		name := ""
		for entries := store.GetFormat().IterateTree(content); name == "" && entries.Next(); {
			if entry := &entries.Entry; entry.GetID() == id {
				name = path.Join(next.name, string(entry.Name))
			} else if entry.Mode.GetType() == object.TypeTree {
				pending = append(pending, directory{path.Join(next.name, string(entry.Name)), entry.GetID()})
			}
		}
		if buffer.Release(); name != "" {
			return name, nil
		}
	}
	return id.String(), nil
}
