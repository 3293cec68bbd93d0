package pushdedup

import (
	"cmp"

	"gitfleet/internal/model"
)

// updateIndex answers the questions of the rule about the updates that follow afterSeq.
type updateIndex struct {
	afterSeq uint64
	// applied has the last sequence number of each pastUpdate.updateHash.
	applied map[uint64]uint64
	refs    map[uint64]refState
	// leavingTokens has an entry for each value that a ref has left, with the tokens that did so since it last had it.
	leavingTokens map[uint64][]advance
	// returnedValues has, for each token, the values that it took a ref from and to which the ref then returned.
	returnedValues map[model.TokenID]map[uint64]refReturn
	// undoneSeqs has each token's last update whose ref then returned to its old value, or was rewound.
	undoneSeqs map[model.TokenID]uint64
	// undoneRefs has, for each token, the keys of the refs that it advanced and that were then rewound, with its first such update.
	undoneRefs map[model.TokenID]map[uint64]uint64
}

type refState struct {
	value, rewindSeq uint64
	// advances lists the updates since the ref's last rewind.
	advances []advance
}

// refReturn says that the ref with refKey returned to a value at seq.
type refReturn struct{ refKey, seq uint64 }

// advance is an update by token.
type advance struct {
	token model.TokenID
	seq   uint64
}

func newUpdateIndex(afterSeq uint64) *updateIndex {
	return &updateIndex{
		afterSeq: afterSeq, applied: map[uint64]uint64{}, refs: map[uint64]refState{}, leavingTokens: map[uint64][]advance{},
		returnedValues: map[model.TokenID]map[uint64]refReturn{}, undoneRefs: map[model.TokenID]map[uint64]uint64{},
		undoneSeqs: map[model.TokenID]uint64{},
	}
}

// addUpdate takes constant amortized time, because each token that it appends to a list is removed at most once.
func (x *updateIndex) addUpdate(update pastUpdate) {
	x.applied[update.updateHash] = update.seq
	x.leavingTokens[update.oldValue] = append(x.leavingTokens[update.oldValue], advance{update.token, update.seq})
	if tokens := x.leavingTokens[update.newValue]; len(tokens) > 0 {
		for _, undone := range tokens {
			putNested(x.returnedValues, undone.token, update.newValue, refReturn{update.refKey, update.seq})
			x.undoneSeqs[undone.token] = max(x.undoneSeqs[undone.token], undone.seq)
		}
		x.leavingTokens[update.newValue] = nil
	}
	ref := x.refs[update.refKey]
	ref.value = update.newValue
	if update.isRewind {
		for _, undone := range ref.advances {
			putNested(x.undoneRefs, undone.token, update.refKey, cmp.Or(x.undoneRefs[undone.token][update.refKey], undone.seq))
			x.undoneSeqs[undone.token] = max(x.undoneSeqs[undone.token], undone.seq)
		}
		ref.rewindSeq, ref.advances = update.seq, nil
	} else {
		ref.advances = append(ref.advances, advance{update.token, update.seq})
	}
	x.refs[update.refKey] = ref
}

func putNested[V any](byToken map[model.TokenID]map[uint64]V, token model.TokenID, key uint64, value V) {
	if byToken[token] == nil {
		byToken[token] = map[uint64]V{}
	}
	byToken[token][key] = value
}

// canRepeatUpdate reports whether a ref has the old id of an update that token has made.
func (x *updateIndex) canRepeatUpdate(token model.TokenID) bool {
	for value, returned := range x.returnedValues[token] {
		if x.refs[returned.refKey].value == value {
			return true
		}
	}
	return false
}

func (x *updateIndex) hasUndoneUpdate(token model.TokenID) bool { return len(x.undoneRefs[token]) > 0 }
