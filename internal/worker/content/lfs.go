package content

import (
	"bytes"
	"io"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// fileContent is a blob or, with isLFS, the LFS object that replaces it. That has no parts if size is 0.
type fileContent struct {
	blob      odb.Location
	isLFS     bool
	lfsObject lfsstore.Object
	size      int64
}

// findFileContent follows an LFS pointer in blob, the file at path, if the parameter lfs is set.
func (r *request) findFileContent(path string, blob odb.Location) (fileContent, error) {
	file := fileContent{blob: blob, size: r.store.GetEntry(blob).Size}
	if followsPointers, err := r.parseFlag("lfs"); !followsPointers {
		return file, err
	}
	pointer, isPointer, err := lfsstore.ReadPointer(r.store, blob)
	if !isPointer || err != nil {
		return file, err
	}
	if pointer.Size == 0 {
		return fileContent{isLFS: true}, nil
	}
	objects, err := r.view.Visibility.FindLFSObjects([]lfs.OID{pointer.OID})
	if err != nil {
		return file, err
	}
	if !objects[0].Matches(pointer) {
		return file, status.Errorf(status.NotFound, "%.1000q points to the LFS object %s, which the repository lacks", path, pointer.OID)
	}
	return fileContent{isLFS: true, lfsObject: objects[0], size: pointer.Size}, nil
}

// copyFile streams file through buffer, which may be nil.
func (r *request) copyFile(output io.Writer, file fileContent, buffer []byte) error {
	if !file.isLFS {
		return r.copyBlob(output, file.blob, buffer)
	}
	if err := r.account.Spend(file.size); err != nil {
		return err
	}
	_, err := io.CopyBuffer(output, lfsstore.NewReader(r.store, file.lfsObject), buffer)
	return err
}

// checkLFSObjects fails before the first byte of an archive of root that would lack an object.
func (r *request) checkLFSObjects(root object.ID) error {
	if followsPointers, err := r.parseFlag("lfs"); !followsPointers {
		return err
	}
	return r.walkTree("", root, func(path string, child diff.Node) (err error) {
		// The id of a submodule is no link, and may be that of a hidden object.
		if blob, found := r.store.Find(child.ID); found && child.Mode.GetType() == object.TypeBlob && child.Mode != object.ModeSymlink {
			_, err = r.findFileContent(path, blob)
		}
		return err
	})
}

// sendLFSSizes answers a list of lfs.OID with the size of each object, which is -1 for an absent or hidden one.
func (r *request) sendLFSSizes() error {
	var oids []lfs.OID
	if err := r.decodeBody(&oids); err != nil {
		return err
	}
	objects, err := r.view.Visibility.FindLFSObjects(oids)
	if err != nil {
		return err
	}
	sizes := make([]int64, len(objects))
	for index, found := range objects {
		if sizes[index] = found.Size; len(found.Parts) == 0 {
			sizes[index] = -1
		}
	}
	return r.sendJSON(sizes)
}

// sendLFSPlan answers an lfs.OID with the model.Plan of its content.
func (r *request) sendLFSPlan() error {
	var oid lfs.OID
	if err := r.decodeBody(&oid); err != nil {
		return err
	}
	objects, err := r.view.Visibility.FindLFSObjects([]lfs.OID{oid})
	if err != nil {
		return err
	}
	if len(objects[0].Parts) == 0 {
		return status.Errorf(status.NotFound, "the repository has no LFS object %s", oid)
	}
	plan := lfsstore.NewPlan(r.store, objects[0])
	if err := r.account.Charge(int64(plan.Msgsize())); err != nil {
		return err
	}
	encoded, err := plan.MarshalMsg(nil)
	if err == nil {
		_, err = r.Write(encoded)
	}
	return err
}

// sendLFSPointers answers an actorapi.LFSPointersQuery.
func (r *request) sendLFSPointers() error {
	var query actorapi.LFSPointersQuery
	if err := r.decodeBody(&query); err != nil {
		return err
	}
	if !lfsstore.HasEntries(r.store.ListPacks()) {
		return r.sendJSON(nil)
	}
	added, err := r.selectAddedObjects(query)
	if err != nil {
		return err
	}
	var dangling revwalk.Set
	err = r.view.Visibility.VisitDanglingPointers(added.All(), func(blob odb.Location, _ lfs.Pointer) error {
		dangling.Add(blob)
		return nil
	})
	if err != nil {
		return err
	}
	added.RemoveAll(&dangling)
	const pointerBytes = 128 // This covers the growth of the slice.
	pointers := []lfs.Pointer{}
	err = lfsstore.VisitPointers(r.ctx, r.store, added.All(), func(_ odb.Location, pointer lfs.Pointer) error {
		if query.After != nil && bytes.Compare(pointer.OID[:], query.After[:]) <= 0 {
			return nil
		}
		pointers = append(pointers, pointer)
		return r.account.Charge(pointerBytes)
	})
	slices.SortFunc(pointers, func(a, b lfs.Pointer) int { return bytes.Compare(a.OID[:], b.OID[:]) })
	pointers = slices.Compact(pointers)
	pointers = pointers[:min(len(pointers), actorapi.LFSPointersPageSize)]
	for index := 0; index < len(pointers) && err == nil; index++ {
		err = r.chargeItem(0)
	}
	if err != nil {
		return err
	}
	return r.sendJSON(pointers)
}

func (r *request) selectAddedObjects(query actorapi.LFSPointersQuery) (*revwalk.Set, error) {
	var commits []odb.Location
	for _, text := range append([]string{query.Tip}, query.Excluded...) {
		id, err := r.format.ParseID([]byte(text))
		if err != nil {
			return nil, err
		}
		location, found, err := r.view.Visibility.Find(id)
		if err != nil {
			return nil, err
		}
		if !found || r.store.GetType(location) != object.TypeCommit {
			return nil, status.Errorf(status.Unavailable, "commit %s left the source repository; nothing was applied", id)
		}
		commits = append(commits, location)
	}
	var added, tip revwalk.Selection
	if err := r.walker.SelectRange(&added, &revwalk.Range{Include: commits[:1], Exclude: commits[1:]}, protocol.Filter{}); err != nil || !query.IsSquashed {
		return &added.Objects, err
	}
	tree, err := r.store.Locate(r.store.ListPacks()[commits[0].Pack].Index.GetID(r.store.GetCommit(commits[0]).Tree))
	if err == nil {
		err = r.walker.SelectObject(&tip, tree, protocol.Filter{})
	}
	var replaced revwalk.Set
	replaced.AddAll(&added.Objects)
	replaced.RemoveAll(&tip.Objects)
	added.Objects.RemoveAll(&replaced)
	return &added.Objects, err
}
