package model

import "slices"

// GetMaxUncreditedBytes bounds the inherited objects that a flattening has copied before cluster version 3, which CopiedBytes omits.
func (r *Repository) GetMaxUncreditedBytes() int64 {
	if r.CopiedBytes != 0 || slices.ContainsFunc(r.State.Lineage.Ancestors, func(ancestor Snapshot) bool { return ancestor.Repo == r.ParentID }) {
		return 0
	}
	return min(r.SizeBytes, r.InheritedBytes)
}
