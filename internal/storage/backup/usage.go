package backup

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/model"
)

// mergeRanges sorts ranges in place, and joins those that overlap or touch.
func mergeRanges(ranges []byteRange) []byteRange {
	slices.SortFunc(ranges, func(a, b byteRange) int {
		return cmp.Or(bytes.Compare(a.Bundle[:], b.Bundle[:]), cmp.Compare(a.Start, b.Start))
	})
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].Bundle == next.Bundle && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func listRanges(blocks []block) []byteRange {
	ranges := make([]byteRange, len(blocks))
	for index, b := range blocks {
		ranges[index] = byteRange{Bundle: b.Bundle, Start: b.Offset, End: b.Offset + b.StoredSize}
	}
	return mergeRanges(ranges)
}

// usageCounter computes bundleUsage.UsedBytes. Only versions of one repository share blocks, so it needs
// the ranges of each repository together, and remembers no others.
type usageCounter struct {
	usedBytes map[bundleID]int64
	repo      model.RepoID
	// The first mergedCount of ranges are merged.
	ranges      []byteRange
	mergedCount int
}

func (u *usageCounter) addRanges(repo model.RepoID, ranges []byteRange) {
	if repo != u.repo {
		u.endRepository()
	}
	u.repo, u.ranges = repo, append(u.ranges, ranges...)
	if len(u.ranges) > 2*u.mergedCount {
		u.ranges = mergeRanges(u.ranges)
		u.mergedCount = len(u.ranges)
	}
}

func (u *usageCounter) endRepository() {
	for _, used := range mergeRanges(u.ranges) {
		u.usedBytes[used.Bundle] += used.End - used.Start
	}
	u.ranges, u.mergedCount = u.ranges[:0], 0
}

func (u *usageCounter) listUsages(getSize func(bundleID) int64) (usages []bundleUsage) {
	u.endRepository()
	for id, usedBytes := range u.usedBytes {
		usages = append(usages, bundleUsage{Bundle: id, UsedBytes: usedBytes, Size: getSize(id)})
	}
	return usages
}
