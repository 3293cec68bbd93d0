package owner

import (
	"hash/maphash"

	"gitfleet/internal/model"
)

// copySearch looks for an earlier application of a push by token in the ref events up to seq.
type copySearch struct {
	history    *updateHistory
	readEvents eventReader
	token      model.TokenID
	seq        uint64
	// The search covers the cached history, and at least the effects after requiredSeq.
	requiredSeq uint64
}

func (s *copySearch) scanUpdates(afterSeq uint64, visit func(*pastUpdate)) error {
	return s.history.scanUpdates(afterSeq, max(afterSeq, s.requiredSeq), s.seq, s.readEvents, visit)
}

// listReverted returns those of updates whose ref was set to their old id after afterSeq.
func (s *copySearch) listReverted(updates []model.RefUpdate, afterSeq uint64) (reverted []model.RefUpdate, err error) {
	if len(updates) == 0 {
		return nil, nil
	}
	byOldValue := make(map[uint64]int, len(updates))
	for index, update := range updates {
		byOldValue[hashRefValue(update.Name, update.Old)] = index
	}
	err = s.scanUpdates(afterSeq, func(past *pastUpdate) {
		if index, found := byOldValue[past.newValueHash]; found {
			reverted = append(reverted, updates[index])
			delete(byOldValue, past.newValueHash)
		}
	})
	return reverted, err
}

// findOriginals returns how many of updates the token has made. hasOriginal is set unless each of
// those had been reverted by advertisedSeq, so that the client repeats them on purpose.
func (s *copySearch) findOriginals(updates []model.RefUpdate, advertisedSeq uint64) (appliedCount int, hasOriginal bool, err error) {
	if len(updates) == 0 {
		return 0, false, nil
	}
	byUpdate, byOldValue := make(map[uint64]int, len(updates)), make(map[uint64]int, len(updates))
	for index, update := range updates {
		byUpdate[maphash.Comparable(updateSeed, update)], byOldValue[hashRefValue(update.Name, update.Old)] = index, index
	}
	applied, originals, tokenHash := map[int]bool{}, map[int]bool{}, hashToken(s.token)
	err = s.scanUpdates(0, func(past *pastUpdate) {
		if index, found := byUpdate[past.updateHash]; found && past.mayHaveToken(tokenHash) {
			applied[index], originals[index] = true, true
		} else if index, found := byOldValue[past.newValueHash]; found && past.seq <= advertisedSeq {
			delete(originals, index)
		}
	})
	return len(applied), len(originals) > 0, err
}

// findLanding reports whether the token has updated branch in (afterSeq, untilSeq], and whether branch was
// then rewound after advertisedSeq. An event does not name the source commit of a landing.
func (s *copySearch) findLanding(branch string, afterSeq, untilSeq, advertisedSeq uint64) (isUpdated, isRewound bool, err error) {
	if afterSeq >= untilSeq {
		return false, false, nil
	}
	nameHash, tokenHash := maphash.String(updateSeed, branch), hashToken(s.token)
	err = s.scanUpdates(afterSeq, func(past *pastUpdate) {
		if past.nameHash == nameHash {
			isRewound = isRewound || isUpdated && past.isRewind && past.seq > advertisedSeq
			isUpdated = isUpdated || past.mayHaveToken(tokenHash) && past.seq <= untilSeq
		}
	})
	return isUpdated, isRewound, err
}

// hasRewind reports whether branch was rewound or deleted after afterSeq.
func (s *copySearch) hasRewind(branch string, afterSeq uint64) (isRewound bool, err error) {
	nameHash := maphash.String(updateSeed, branch)
	err = s.scanUpdates(afterSeq, func(past *pastUpdate) { isRewound = isRewound || past.isRewind && past.nameHash == nameHash })
	return isRewound, err
}

// hasUndoneUpdate reports whether an update by the token after afterSeq may have been undone:
// a later update of its ref is a rewind, it is one itself and has a successor, or the cached history is too short to tell.
func (s *copySearch) hasUndoneUpdate(afterSeq uint64) (isUndone bool, err error) {
	tokenHash, isRewindByName := hashToken(s.token), map[uint64]bool{}
	isCached, err := s.history.scanCachedUpdates(afterSeq, afterSeq, s.seq, s.readEvents, func(past *pastUpdate) {
		isRewind, isUpdated := isRewindByName[past.nameHash]
		isUndone = isUndone || isUpdated && (isRewind || past.isRewind)
		if past.mayHaveToken(tokenHash) {
			isRewindByName[past.nameHash] = past.isRewind
		}
	})
	return isUndone || !isCached, err
}
