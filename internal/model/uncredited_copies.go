package model

import "slices"

// GetMaxUncreditedBytes bounds the inherited objects that a flattening has copied before cluster version 3, which CopiedBytes omits.
func (r *Repository) GetMaxUncreditedBytes() int64 {
	isOfParent := func(ancestor LayerID) bool { return ancestor.Repo == r.ParentID }
	// With a ForkPoint, all effects are of cluster version 3 or later. An owner credits the copies before any effect that sets HasSeparateRefCredit.
	if r.CopiedBytes != 0 || r.State.ForkPoint != nil || r.HasSeparateRefCredit || slices.ContainsFunc(r.State.Lineage.Ancestors, isOfParent) {
		return 0
	}
	return min(r.SizeBytes, r.InheritedBytes)
}
