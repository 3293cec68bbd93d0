package pack

import (
	"bytes"

	"gitfleet/internal/git/object"
	"gitfleet/internal/support/status"
)

// checkRecords fails if a page of the ids, entries or commits is zeros. A builder modifies those sections in place in
// temporary files, so no checksum covers them, and a device can lose a page without an error.
func (x *Index) checkRecords() error {
	zeroHash := make([]byte, x.format.Size())
	for position := range x.count {
		isIntact := x.GetOffset(position) >= HeaderSize && !bytes.Equal(x.GetHash(position), zeroHash)
		if isIntact && x.GetType(position) == object.TypeCommit {
			commit := x.GetCommit(position)
			isIntact = commit.Generation > 0 && (x.IsExternal(commit.Tree) || x.GetType(commit.Tree) == object.TypeTree)
		}
		if !isIntact {
			return status.Errorf(status.Inconsistent, "the record at position %d of a new pack index is damaged", position)
		}
	}
	return nil
}
