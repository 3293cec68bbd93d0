package lfs

import "gitfleet/internal/git/object"

// AbsentReason is the rejection of a pointer of a Write whose object the repository lacks.
const AbsentReason = "absent"

// MaxBatchPointers bounds the objects of one batch request, and so Write.Pointers.
const MaxBatchPointers = 1000

// Write protects objects from collection, and may store one. Its result has a rejection for each pointer.
// It needs cluster version 5.
type Write struct {
	Pointers []Pointer
	// HasContent is set if the write has the NewPackReader of its only pointer, for a repository of Format.
	HasContent bool
	Format     object.Format
	// IsCopy is set if the content precedes a merge. The merge then turns on require_lfs_objects, and not this write.
	IsCopy bool `msg:",omitempty"`
	// ProtectedUntil is in Unix seconds. The owner sets it.
	ProtectedUntil uint32
}
