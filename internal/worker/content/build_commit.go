package content

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"gitfleet/api"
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
	// deflateSlowdown is the work of compressing a byte, in the unit of quota.Account.Spend.
	deflateSlowdown = 4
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
	if err := r.account.Spend(r.http.ContentLength); err != nil { // The node has reserved the memory.
		return err
	}
	var input api.CommitRequest
	if err := json.NewDecoder(r.http.Body).Decode(&input); err != nil {
		return fmt.Errorf("decode commit request: %w", err)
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
	author := &input.Author
	switch {
	case strings.TrimSpace(input.Message) == "" || strings.Contains(input.Message, "\x00"):
		return status.Errorf(status.Invalid, "message is required and must not contain NUL")
	case strings.TrimSpace(author.Name) == "" || author.Email == "" || strings.ContainsAny(author.Name+author.Email, "<>\n\x00"):
		return status.Errorf(status.Invalid, "author.name and author.email are required and must not contain '<', '>', a newline or NUL")
	case !author.Time.IsZero() && author.Time.Unix() < 0:
		return status.Errorf(status.Invalid, "author.time %s is before 1970", author.Time.Format(time.RFC3339))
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
	var parentID, treeID object.ID
	if input.ExpectedParent != "" {
		parent, err := b.resolveCommit(input.ExpectedParent)
		if err != nil {
			return api.Commit{}, revision.DescribeInvalid("expected_parent", err)
		}
		parentID, treeID = b.store.GetID(parent), b.getRootNode(parent).id
	}
	if treeID, err = b.editTree(treeID, "", edits); err == nil && treeID.IsZero() {
		treeID, err = b.addObject(object.TypeTree, nil)
	}
	if err != nil {
		return api.Commit{}, err
	}
	content := encodeCommit(treeID, parentID, input)
	id, err := b.addObject(object.TypeCommit, content)
	if err != nil {
		return api.Commit{}, err
	}
	return b.describeCommit(id, content)
}

// encodeCommit uses the author as the committer, so a request with author.time has a reproducible id.
func encodeCommit(treeID, parentID object.ID, input *api.CommitRequest) []byte {
	timestamp := input.Author.Time
	if timestamp.IsZero() {
		timestamp = time.Now().UTC()
	}
	signature := fmt.Sprintf("%s <%s> %d %s", strings.TrimSpace(input.Author.Name), input.Author.Email, timestamp.Unix(), timestamp.Format("-0700"))
	content := fmt.Appendf(nil, "tree %s\n", treeID)
	if !parentID.IsZero() {
		content = fmt.Appendf(content, "parent %s\n", parentID)
	}
	return fmt.Appendf(content, "author %s\ncommitter %s\n\n%s\n", signature, signature, strings.TrimSuffix(input.Message, "\n"))
}

func (b *commitBuilder) addObject(objectType object.Type, content []byte) (object.ID, error) {
	if len(b.packed) >= maxNewObjectCount {
		return object.ID{}, status.Errorf(status.LimitExceeded, "the commit has more than %d new files and directories", maxNewObjectCount)
	}
	size := int64(len(content))
	if err := cmp.Or(b.account.Charge(packedObjectBytes+2*size), b.account.Spend(deflateSlowdown*size)); err != nil {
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
