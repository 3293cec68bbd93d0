package model

import (
	"slices"

	"gitfleet/internal/git/object"
)

// MaxCopiedTargets bounds Repository.CopiedTargets and Change.CopiedTargets.
const MaxCopiedTargets = 256

// TargetList lists objects that refs have named and left, which renews their retention.
type TargetList struct {
	// IDs is sorted and has no duplicates.
	IDs []object.ID `msg:"i,omitempty"`
	// IsUnknown replaces IDs if any object may be such a target.
	IsUnknown bool `msg:"u,omitempty"`
	// RestoredAt, unless it is 0, is the Unix time in milliseconds of a restore. Any object may have been a target before it.
	RestoredAt int64 `msg:"r,omitempty"`
}

// MergeTargetLists returns the union of lists, which is unknown if it has more than maxCount ids. Nil is the empty list.
func MergeTargetLists(maxCount int, lists ...*TargetList) *TargetList {
	var ids []object.ID
	var restoredAt int64
	for _, list := range lists {
		if list == nil {
			continue
		}
		if list.IsUnknown {
			return &TargetList{IsUnknown: true}
		}
		ids, restoredAt = append(ids, list.IDs...), max(restoredAt, list.RestoredAt)
	}
	slices.SortFunc(ids, object.ID.Compare)
	switch ids = slices.Compact(ids); {
	case len(ids) == 0 && restoredAt == 0:
		return nil
	case len(ids) > maxCount:
		return &TargetList{IsUnknown: true}
	}
	return &TargetList{IDs: ids, RestoredAt: restoredAt}
}
