package model

import "slices"

// SumUsage returns the bytes that count against MaxBytes: those of the own packs and of refBytes of own refs, without
// what was copied from ancestors. Each kind of stored data is one term. It is negative if a rewrite has shrunk the copies.
func (r *Repository) SumUsage(refBytes int64) int64 {
	return r.SizeBytes - r.CopiedBytes + max(refBytes-r.CopiedRefBytes, 0)
}

// UpdateUsage sets the terms of SumUsage to their values after change.
func (r *Repository) UpdateUsage(change *Change) {
	r.HasSeparateRefCredit = r.HasSeparateRefCredit || change.HasSeparateRefCredit && r.CopiedBytes == 0
	r.SizeBytes = change.SizeBytes
	r.CopiedBytes += change.CopiedBytes
	r.CopiedRefBytes += change.CopiedRefBytes
}

// GetMaxUncreditedBytes bounds the inherited objects that a flattening has copied before cluster version 3, which CopiedBytes omits.
func (r *Repository) GetMaxUncreditedBytes() int64 {
	isOfParent := func(ancestor LayerID) bool { return ancestor.Repo == r.ParentID }
	// With a ForkPoint, all effects are of cluster version 3 or later. An owner credits the copies before any effect that sets HasSeparateRefCredit.
	if r.CopiedBytes != 0 || r.State.ForkPoint != nil || r.HasSeparateRefCredit || slices.ContainsFunc(r.State.Lineage.Ancestors, isOfParent) {
		return 0
	}
	return min(r.SizeBytes, r.InheritedBytes)
}
