package content

import (
	"cmp"

	"gitfleet/api"
	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revision"
	"gitfleet/internal/support/status"
)

const (
	// packedObjectBytes is the memory of a new object besides its content.
	packedObjectBytes = 256
	// maxNewObjectCount bounds the directories that the paths of one request can create.
	maxNewObjectCount = 200_000
)

// commitBuilder collects the objects that the repository lacks. It stores nothing.
type commitBuilder struct {
	*request
	// pack starts with space for the header.
	pack   []byte
	packed map[object.ID]bool
}

// sendBuiltCommit answers an api.CommitRequest with one line of JSON, the api.Commit, followed by a pack.
func (r *request) sendBuiltCommit() error {
	var input api.CommitRequest
	if err := r.decodeBody(&input); err != nil {
		return err
	}
	if err := validateCommitRequest(&input); err != nil {
		return err
	}
	builder := commitBuilder{request: r, pack: make([]byte, pack.HeaderSize), packed: map[object.ID]bool{}}
	commit, err := builder.buildCommit(&input)
	if err != nil {
		return err
	}
	if err := r.sendJSON(commit); err != nil {
		return err
	}
	pack.AppendHeader(builder.pack[:0], uint32(len(builder.packed)))
	_, err = r.Write(pack.AppendChecksum(builder.pack, r.format))
	return err
}

func validateCommitRequest(input *api.CommitRequest) error {
	if err := api.ValidateCommitMetadata(input.Message, input.Author); err != nil {
		return status.Errorf(status.Invalid, "%v", err)
	}
	switch {
	case input.Orphan && input.ExpectedParent != "":
		return status.Errorf(status.Invalid, "orphan and expected_parent exclude each other: an orphan commit has no parent")
	case len(input.Changes) == 0:
		return status.Errorf(status.Invalid, "changes is empty: expected at least one file change")
	}
	return nil
}

func (b *commitBuilder) buildCommit(input *api.CommitRequest) (api.Commit, error) {
	edits, err := sortChanges(input.Changes)
	if err != nil {
		return api.Commit{}, err
	}
	var parents []object.ID
	var treeID object.ID
	if input.ExpectedParent != "" {
		parent, err := b.resolveCommit(input.ExpectedParent)
		if err != nil {
			return api.Commit{}, revision.DescribeInvalid("expected_parent", err)
		}
		parents, treeID = []object.ID{b.store.GetID(parent)}, b.getRootNode(parent).ID
	}
	if treeID, err = b.editTree(treeID, "", edits); err == nil && treeID.IsZero() {
		treeID, err = b.addObject(object.TypeTree, nil)
	}
	if err != nil {
		return api.Commit{}, err
	}
	// The author is also the committer, so a request with author.time has a reproducible id.
	content := merge.EncodeCommit(treeID, parents, input.Author.FormatHeader(), input.Message)
	id, err := b.addObject(object.TypeCommit, content)
	if err != nil {
		return api.Commit{}, err
	}
	return b.describeCommit(id, content)
}

func (b *commitBuilder) addObject(objectType object.Type, content []byte) (object.ID, error) {
	if len(b.packed) >= maxNewObjectCount {
		return object.ID{}, status.Errorf(status.LimitExceeded, "the commit has more than %d new files and directories", maxNewObjectCount)
	}
	size := int64(len(content))
	if err := cmp.Or(b.account.Charge(packedObjectBytes+2*size), b.account.SpendOnDeflate(packedObjectBytes+size)); err != nil {
		return object.ID{}, err
	}
	id, err := b.format.ComputeID(objectType, content)
	if err != nil {
		return id, status.Errorf(status.Invalid, "hash %s: %v", objectType, err)
	}
	// Repeating an object of a restricted layer is cheaper than proving that it is visible.
	if !b.store.HasUnrestrictedCopy(id.Bytes()) && !b.packed[id] {
		b.packed[id] = true
		b.pack = pack.AppendObject(b.pack, objectType, content)
	}
	return id, nil
}
