package gittest

import (
	"fmt"

	"gitfleet/internal/git/object"
)

// AddCommit appends a commit whose tree has one file with content, and returns the
// commit's id. Zero ids in parents are skipped.
func (b *PackBuilder) AddCommit(content []byte, parents ...object.ID) object.ID {
	blob := b.AddObject(object.TypeBlob, content)
	return b.AddCommitOfTree(b.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), parents...)
}

// AddCommitOfTree is AddCommit for an existing tree.
func (b *PackBuilder) AddCommitOfTree(tree object.ID, parents ...object.ID) object.ID {
	commit := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		if !parent.IsZero() {
			commit = fmt.Appendf(commit, "parent %s\n", parent)
		}
	}
	const signature = "Test <test@example.com> 1700000000 +0000"
	return b.AddObject(object.TypeCommit, fmt.Appendf(commit, "author %s\ncommitter %s\n\nChange file\n", signature, signature))
}
