package actor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"runtime"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// lfsPointerBytes is the memory and the work of one pointer of an lfs.Write.
const lfsPointerBytes = 1024

// GetExtent implements lfsstore.ExtentReader.
func (r *extentReader) GetExtent() model.Extent { return r.extent }

// addLFSWrite decides mutation.LFS. It stores the content unless the object is visible, and protects each object
// that is visible afterwards. A repetition changes nothing.
func (d *effectBuilder) addLFSWrite(ctx context.Context, mutationIndex int, mutation *actorapi.Mutation) (model.PushResult, error) {
	write, format := mutation.LFS, d.store.GetFormat()
	if err := d.store.GetAccount().Charge(int64(len(write.Pointers)) * lfsPointerBytes); err != nil {
		return model.PushResult{}, err
	}
	oids := make([]lfs.OID, len(write.Pointers))
	for index, pointer := range write.Pointers {
		oids[index] = pointer.OID
	}
	objects, err := visibility.NewChecker(ctx, d.store).FindLFSObjects(oids)
	if err != nil {
		return model.PushResult{}, err
	}
	if write.HasContent && !objects[0].Matches(write.Pointers[0]) {
		if write.Format != format {
			return model.PushResult{UnpackError: "the repository's object format changed during the upload"}, nil
		}
		d.change.HasLFSUpload = true
		return model.PushResult{}, d.addLFSPack(ctx, write, &layer.Pack{Data: mutation.Pack, DataExtent: mutation.LFSExtent}, mutationIndex)
	}
	result := model.PushResult{Rejections: make([]string, len(write.Pointers))}
	protection := lfs.Write{Format: format, ProtectedUntil: write.ProtectedUntil}
	isListed := map[lfs.OID]bool{}
	for index, pointer := range write.Pointers {
		id := lfs.MaskProtection(pointer.OID.GetKey(format), write.ProtectedUntil)
		if !objects[index].Matches(pointer) {
			result.Rejections[index] = lfs.AbsentReason
		} else if !isListed[pointer.OID] && !d.store.HasUnrestrictedCopy(id.Bytes()) {
			protection.Pointers, isListed[pointer.OID] = append(protection.Pointers, pointer), true
		}
	}
	if len(protection.Pointers) == 0 {
		return result, nil
	}
	reader, _ := protection.NewPackReader(nil)
	data, _ := io.ReadAll(reader) // It reads only memory.
	return result, d.addLFSPack(ctx, &protection, &layer.Pack{Data: data}, mutationIndex)
}

// addLFSPack indexes added, which is the pack of write, and adds it to the effect.
func (d *effectBuilder) addLFSPack(ctx context.Context, write *lfs.Write, added *layer.Pack, mutationIndex int) (err error) {
	if added.Index, err = write.BuildIndex(); err != nil {
		return err
	}
	opened, err := d.host.openUncachedPack(ctx, added)
	if err != nil {
		return err
	}
	if expected := opened.Index.GetPackSize(); added.GetSize() != expected {
		return fmt.Errorf("the pack of an LFS object has %d bytes, expected %d", added.GetSize(), expected)
	}
	if len(added.Data) > model.MaxInlinePackBytes {
		added = d.newRowPack(added.Index, added.GetSize(), mutationIndex)
	}
	d.addPack(added, d.nextOrdinal)
	d.store, d.nextOrdinal = d.store.WithPack(opened), d.nextOrdinal+1
	d.change.MayLeaveGarbage = true // No push may follow.
	return nil
}

// requiresLFSObjects reports whether the setting holds after the mutations so far.
func (d *effectBuilder) requiresLFSObjects() bool {
	return d.state.LFSMode.Advance(&d.change) == model.LFSRequired
}

// errDanglingPointer ends a search at its first result.
var errDanglingPointer = errors.New("found a dangling pointer")

// findDanglingPointer returns the reason to reject store, which extends d.store, if the repository requires
// LFS objects and a new blob points to one that it lacks.
func (d *effectBuilder) findDanglingPointer(ctx context.Context, store *odb.Store) (reason string, err error) {
	if !d.requiresLFSObjects() {
		return "", nil
	}
	firstPack := len(d.store.ListPacks())
	added := lfsstore.IteratePacks(store, firstPack, len(store.ListPacks()))
	err = visibility.NewChecker(ctx, store).VisitDanglingPointers(added, func(blob odb.Location, pointer lfs.Pointer) error {
		id := store.GetID(blob)
		if _, isOld, err := visibility.NewChecker(ctx, d.store).Find(id); isOld || err != nil {
			return err
		}
		name, err := findAddedPath(store, firstPack, id)
		if err != nil {
			return err
		}
		reason = fmt.Sprintf("%s: %.1000q points to %s of %d bytes; upload it with git lfs push --all, or turn require_lfs_objects off",
			protocol.MissingLFSObjectReason, name, pointer.OID, pointer.Size)
		return errDanglingPointer
	})
	if errors.Is(err, errDanglingPointer) {
		err = nil
	}
	return reason, err
}

// findAddedPath returns a path of the blob id in a commit of the packs from firstPack, or else the id.
// Only their trees can lead to a new blob.
func findAddedPath(store *odb.Store, firstPack int, id object.ID) (string, error) {
	type directory struct {
		name string
		id   object.ID
	}
	var pending []directory
	for location := range lfsstore.IteratePacks(store, firstPack, len(store.ListPacks())) {
		if store.GetType(location) == object.TypeCommit {
			pending = append(pending, directory{id: store.ListPacks()[location.Pack].Index.GetID(store.GetCommit(location).Tree)})
		}
	}
	var visited revwalk.Set
	added := odb.NewStore(store.GetFormat(), store.GetCache(), store.ListPacks()[firstPack:])
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		location, isAdded := added.Find(next.id)
		if !isAdded || !visited.Add(location) {
			continue
		}
		content, buffer, err := store.Load(odb.Location{Pack: firstPack + location.Pack, Position: location.Position}, store.NewSpace(pack.MaxMetadataBytes))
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

// checkLFSObjects rejects every update that is no deletion, because the packs would be stored whole.
func (p *push) checkLFSObjects(ctx context.Context) error {
	if p.isRejected() {
		return nil
	}
	reason, err := p.effectBuilder.findDanglingPointer(ctx, p.store)
	for index, update := range p.iterateRemaining {
		if !update.New.IsZero() {
			p.rejectUpdate(index, reason)
		}
	}
	return err
}

var errDanglingHistory = status.Errorf(status.Invalid, "the parent is a restricted fork, and one of its commits points to an LFS object that it lacks; upload that object, or omit ref and commit")

// canShareLFSObjects reports whether the fork may become updated, in which source is the root of the layers of parent.
// That must reveal no object that parent hides, and add no pointer that the fork's setting forbids.
// Sharing counts as an upload if it adds pointers, none of which is dangling.
func (d *effectBuilder) canShareLFSObjects(ctx context.Context, updated *odb.Store, parent model.Lineage, source object.ID) (bool, error) {
	if parent.RestrictedCount > 0 {
		store, err := d.host.openLineage(ctx, d.state.Format, parent)
		if err != nil {
			return false, err
		}
		defer runtime.KeepAlive(store)
		if isSafe, err := visibility.NewChecker(ctx, store).CanRestrictTo(source); !isSafe {
			return false, err
		}
	}
	isRequired := d.requiresLFSObjects()
	if !isRequired && (d.state.LFSMode != model.LFSUnset || !lfsstore.HasEntries(updated.ListPacks())) {
		return true, nil
	}
	tip, err := updated.Locate(source)
	history := &revwalk.Range{Include: []odb.Location{tip}}
	for ref := range d.refs.Iterate(protocol.BranchPrefix) {
		if branch, found := updated.Find(ref.ID); found {
			history.Exclude = append(history.Exclude, branch)
		}
	}
	var added revwalk.Selection
	if err == nil {
		err = revwalk.NewWalker(updated, revwalk.NewContextMonitor(ctx)).SelectRange(&added, history, protocol.Filter{})
	}
	if err == nil {
		err = visibility.NewChecker(ctx, updated).VisitDanglingPointers(added.Objects.All(), func(odb.Location, lfs.Pointer) error { return errDanglingPointer })
	}
	if errors.Is(err, errDanglingPointer) {
		return !isRequired, nil
	}
	if err == nil && !isRequired {
		var linked revwalk.Set
		linked, err = lfsstore.SelectLinked(ctx, updated, added.Objects.All())
		d.change.HasLFSUpload = linked.Len() > 0
	}
	return err == nil, err
}

// hasLFSObject reports whether one of ids is the SHA-256 of a visible LFS object.
func hasLFSObject(ctx context.Context, store *odb.Store, ids []object.ID) (bool, error) {
	var oids []lfs.OID
	for _, id := range ids {
		if hash := id.Bytes(); len(hash) == len(lfs.OID{}) {
			oids = append(oids, lfs.OID(hash))
		}
	}
	objects, err := visibility.NewChecker(ctx, store).FindLFSObjects(oids)
	for _, found := range objects {
		if len(found.Parts) > 0 {
			return true, nil
		}
	}
	return false, err
}
