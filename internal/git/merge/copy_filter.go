package merge

import (
	"maps"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	maxFilterTips = 16
	// filterCheckpointInterval is the number of commits that an interrupted addCopies may have to read again.
	filterCheckpointInterval = 8192
)

// CopyFilter is a Bloom filter of the commitIdentity keys of a repository's replayed commits, which saves most landings
// a read of the history. It stays valid after an error, and is not safe for concurrent use. The zero value is empty.
type CopyFilter struct {
	// words is sparse. It has the key of every copy that visitCopies finds from one of tips with minTime.
	words   map[uint16]uint64
	tips    []object.ID
	minTime int64
	// minGeneration is the lowest generation of a copy in words.
	minGeneration uint32
	// readCount is the number of commits that completed calls of addCopies have read.
	readCount int
}

// GetSize returns the approximate memory of f in bytes.
func (f *CopyFilter) GetSize() int64 { return int64(len(f.words)+len(f.tips)) * historyKeyBytes }

// CountReadCommits returns the number of commits that were read to extend f. It is 0 for a new clone.
func (f *CopyFilter) CountReadCommits() int { return f.readCount }

// Clone returns an independent filter. It is valid in every repository, because a commit id determines its history.
func (f *CopyFilter) Clone() CopyFilter {
	return CopyFilter{words: maps.Clone(f.words), tips: slices.Clone(f.tips), minTime: f.minTime, minGeneration: f.minGeneration}
}

func locateFilterBits(key uint64) (wordIndex uint16, mask uint64) {
	return uint16(key >> 48), 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63)
}

func (f *CopyFilter) mayContain(key uint64) bool {
	wordIndex, mask := locateFilterBits(key)
	return f.words[wordIndex]&mask == mask
}

// addCopies makes f cover the copies that tip reaches, from the commit time minTime on.
func (f *CopyFilter) addCopies(w *Workspace, tip odb.Location, minTime int64) error {
	if f.words == nil {
		f.words, f.minTime, f.minGeneration = map[uint16]uint64{}, minTime, math.MaxUint32
	} else if minTime < f.minTime {
		f.tips, f.minTime = nil, minTime-maxClockSkewSeconds // The margin covers the next, slightly older commits.
	}
	checkpoints, err := f.listCheckpoints(w, tip)
	for index := len(checkpoints) - 1; index >= 0 && err == nil; index-- {
		err = f.addTip(w, checkpoints[index])
	}
	return err
}

// listCheckpoints returns tip and some of its recent, uncovered ancestors, newest first. Adding the oldest first
// keeps the progress of a call that exceeds the budget of a shared worker.
func (f *CopyFilter) listCheckpoints(w *Workspace, tip odb.Location) (checkpoints []odb.Location, err error) {
	var coveredGeneration uint32
	for _, covered := range f.listCoveredTips(w, tip) {
		coveredGeneration = max(coveredGeneration, w.store.GetCommit(covered).Generation)
	}
	checkpoints = append(checkpoints, tip)
	walker := w.newWalker()
	for distance, parents := 0, []odb.Location{tip}; len(parents) > 0 && err == nil; distance++ {
		commit := w.store.GetCommit(parents[0])
		if commit.Generation <= coveredGeneration || commit.Time < max(f.minTime, minCopyTime) {
			break
		}
		if distance > 0 && distance%filterCheckpointInterval == 0 {
			checkpoints = append(checkpoints, parents[0])
		}
		parents, err = walker.AppendParents(parents[:0], parents[0])
	}
	return checkpoints, err
}

// listCoveredTips returns those of f.tips that a walk from tip should exclude.
func (f *CopyFilter) listCoveredTips(w *Workspace, tip odb.Location) (tips []odb.Location) {
	for _, id := range f.tips {
		// The exclusion of a higher generation would walk down from there in every call.
		if covered, found := w.store.Find(id); found && w.store.GetCommit(covered).Generation <= w.store.GetCommit(tip).Generation {
			tips = append(tips, covered)
		}
	}
	return tips
}

func (f *CopyFilter) addTip(w *Workspace, tip odb.Location) error {
	added := revwalk.Range{Include: []odb.Location{tip}, Exclude: f.listCoveredTips(w, tip)}
	if slices.Contains(added.Exclude, tip) {
		return nil
	}
	previousReadCount := w.identityReadCount
	err := w.visitCopies(&added, f.minTime, 0, func(landed odb.Location, identity commitIdentity) bool {
		wordIndex, mask := locateFilterBits(identity.key)
		f.words[wordIndex] |= mask
		f.minGeneration = min(f.minGeneration, w.store.GetCommit(landed).Generation)
		return true
	})
	if err == nil {
		f.readCount += w.identityReadCount - previousReadCount
		f.tips = append(f.tips[max(0, len(f.tips)+1-maxFilterTips):], w.store.GetID(tip))
	}
	return err
}
