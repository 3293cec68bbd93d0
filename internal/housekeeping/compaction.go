package housekeeping

import (
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// See journal/design/compaction-and-flattening.md.
const (
	// Compaction starts at any of these thresholds. An agent session of 54 pushes reaches none.
	// Rows are moved to a file only once that is sealed, so that their bytes are rewritten once.
	CompactionPackCount   = 128
	compactionInlineBytes = 2 << 20
	compactionRowBytes    = sealedBytes
	inlineBytesPerWeight  = compactionInlineBytes / CompactionPackCount
	rowBytesPerWeight     = compactionRowBytes / CompactionPackCount
	// extentPackWeight is the number of inline packs that one mergeable file of MajorPackBytes counts as.
	extentPackWeight = 8

	// Pushes wait for compaction at any of these limits, which bound an actor and its database.
	BacklogPackCount   = 4096
	backlogInlineBytes = 12 << 20
	backlogRowBytes    = 96 << 20

	// MajorPackBytes is the size from which only a major compaction rewrites a pack.
	MajorPackBytes = 1 << 20
	// sealedBytes is the size from which a pack or a layer is no longer rewritten.
	sealedBytes = 32 << 20
	// maxMergeBytes ends a merge, so that one cannot delay the next for long.
	maxMergeBytes = 4 * sealedBytes
	// mergeFactor makes sizes geometric: a merge takes in an older pack or layer only if
	// that is at most this many times as large as the newer ones together.
	mergeFactor = 2

	// minFlattenBytes is the size below which layers count as equally small.
	minFlattenBytes = 64 << 10
	// maxKeptAncestors is the longest lineage after flattening, whatever the layers' sizes.
	maxKeptAncestors = 12
	// maxInheritedRefBytes bounds the ref entries of the layers after the first, which a worker holds even if they are superseded.
	maxInheritedRefBytes = 16 << 20
)

// PlanMerge returns the range of packs that a minor or a major compaction has to merge now.
// A minor one considers the packs after the newest one of MajorPackBytes, and a major one
// the others, so they can run concurrently.
func PlanMerge(packs []*layer.Pack, isMajor bool) (chosen MergeRange, isDue bool) {
	first, end := len(packs), len(packs)
	for first > 0 && packs[first-1].GetSize() < MajorPackBytes {
		first--
	}
	if isMajor {
		first, end = 0, first
	}
	chosen, totalWeight := chooseMergeRange(packs[first:end])
	return MergeRange{first + chosen.First, first + chosen.End, chosen.weight}, totalWeight >= CompactionPackCount
}

// IsBacklogged reports whether pushes to own have to wait for a compaction.
func IsBacklogged(own *layer.Layer) bool {
	if len(own.Packs) < BacklogPackCount && own.InlineBytes < backlogInlineBytes {
		return own.RowBytes >= backlogRowBytes
	}
	// Sealed packs and their inline indexes do not count, because no compaction would reduce them.
	inlineBytes := own.InlineBytes
	for _, stored := range own.Packs {
		if isFile(stored) {
			inlineBytes -= stored.GetInlineBytes()
		}
	}
	_, totalWeight := chooseMergeRange(own.Packs)
	return totalWeight >= BacklogPackCount || inlineBytes >= backlogInlineBytes || own.RowBytes >= backlogRowBytes
}

func isFile(stored *layer.Pack) bool { return !stored.IsInline() && !stored.IsRows() }

// getRowLikeBytes returns the size of a row extent, or of a file that is small enough to be one, and otherwise 0.
// Both wait for a merge until they fill a sealed pack.
func getRowLikeBytes(stored *layer.Pack) int64 {
	if isFile(stored) && stored.GetSize() < MajorPackBytes {
		return stored.GetSize()
	}
	return stored.GetRowBytes()
}

// MergeRange is packs[First:End]. Its weight measures what merging it would save.
type MergeRange struct{ First, End, weight int }

// chooseMergeRange partitions the unsealed packs, from the newest, into geometric
// ranges. It returns the one of the greatest weight and the sum of all weights.
func chooseMergeRange(packs []*layer.Pack) (best MergeRange, totalWeight int) {
	var rowBytes int64
	for _, stored := range packs {
		rowBytes += getRowLikeBytes(stored)
	}
	for end := len(packs); end > 0; {
		candidate := extendMergeRange(packs, end, rowBytes < compactionRowBytes)
		if totalWeight += candidate.weight; candidate.weight > best.weight {
			best = candidate
		}
		end = min(candidate.First, end-1)
	}
	return best, totalWeight
}

// extendMergeRange returns the longest range before end that is worth one merge. With keepsRows,
// it adds no row extent that would turn the result into a file.
func extendMergeRange(packs []*layer.Pack, end int, keepsRows bool) MergeRange {
	candidate := MergeRange{First: end, End: end}
	var mergedBytes, inlineBytes, rowBytes int64
	for ; candidate.First > 0 && mergedBytes < maxMergeBytes; candidate.First-- {
		older := packs[candidate.First-1]
		size := older.GetSize()
		if !older.IsInline() && (size >= sealedBytes || mergedBytes > 0 && size > mergeFactor*mergedBytes) {
			break
		}
		if keepsRows && getRowLikeBytes(older) > 0 && mergedBytes <= model.MaxRowMergeBytes && mergedBytes+size > model.MaxRowMergeBytes {
			break
		}
		mergedBytes += size
		if isFile(older) && size >= MajorPackBytes {
			candidate.weight += extentPackWeight
			continue
		}
		candidate.weight++
		inlineBytes, rowBytes = inlineBytes+older.GetInlineBytes(), rowBytes+getRowLikeBytes(older)
	}
	if candidate.End-candidate.First == 1 && isFile(packs[candidate.First]) {
		return MergeRange{First: candidate.First, End: end}
	}
	candidate.weight = max(candidate.weight, int((inlineBytes+inlineBytesPerWeight-1)/inlineBytesPerWeight))
	if !keepsRows {
		candidate.weight = max(candidate.weight, int((rowBytes+rowBytesPerWeight-1)/rowBytesPerWeight))
	}
	return candidate
}

// HasExcessRefs reports whether a repository with ancestors has to flatten them before its next write. Its forks
// then inherit at most maxInheritedRefBytes besides the first layer and that repository's own.
func HasExcessRefs(ancestors []*layer.Layer) bool {
	return sumLaterRefBytes(ancestors) > maxInheritedRefBytes
}

// sumLaterRefBytes returns the memory of the ref entries of all ancestors but the first.
func sumLaterRefBytes(ancestors []*layer.Layer) (size int64) {
	for _, ancestor := range ancestors[min(1, len(ancestors)):] {
		size += ancestor.GetRefBytes() + ancestor.OmittedRefBytes
	}
	return size
}

// IsSealed reports whether ancestor is so large that a flattening avoids its copy.
func IsSealed(ancestor *layer.Layer) bool { return measureLayer(ancestor) >= sealedBytes }

func measureLayer(ancestor *layer.Layer) int64 {
	size := ancestor.GetDecodedRefBytes() + ancestor.OmittedRefBytes
	for _, stored := range ancestor.Packs {
		size += stored.GetSize()
	}
	return size
}

// CountKeptAncestors returns how many of the oldest layers flattening leaves shared.
// The first one, usually a baseline with many forks, is never copied.
func CountKeptAncestors(ancestors []*layer.Layer) int {
	keptCount, copiedBytes := len(ancestors), int64(0)
	for ; keptCount > 1; keptCount-- {
		size := measureLayer(ancestors[keptCount-1])
		isShortEnough := keptCount <= maxKeptAncestors && sumLaterRefBytes(ancestors[:keptCount]) <= maxInheritedRefBytes/2
		if isShortEnough && (size >= sealedBytes || size > mergeFactor*max(copiedBytes, minFlattenBytes)) {
			break
		}
		copiedBytes += size
	}
	return keptCount
}
