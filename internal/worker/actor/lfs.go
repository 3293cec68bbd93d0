package actor

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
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
		d.change.HasLFSUpload = d.change.HasLFSUpload || !write.IsCopy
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

var errDanglingHistory = status.Errorf(status.Invalid, "the parent is a restricted fork, and one of its commits points to an LFS object that it lacks; upload that object, or omit ref and commit")

// canShareLFSObjects reports whether source may become the root of the layers of parent, which must reveal no object that parent hides.
func (d *effectBuilder) canShareLFSObjects(ctx context.Context, parent model.Lineage, source object.ID) (bool, error) {
	if parent.RestrictedCount == 0 {
		return true, nil
	}
	store, err := d.host.openLineage(ctx, d.state.Format, parent)
	if err != nil {
		return false, err
	}
	defer runtime.KeepAlive(store)
	return visibility.NewChecker(ctx, store).CanRestrictTo(source)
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
