package fork

import (
	"maps"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

// A fork that releases a deleted ancestor may have copied any layer of the chain above it. It pins the empty
// version 0 of the repositories that the chain pins and that still exist, so that their collections count it as retaining.

const maxPinWalks = 4

// pinGraph has the versions that each pin holds.
type pinGraph map[catalog.PinKey][]uint64

// findCopySources returns a claim of fork on version 0 of each undeleted repository that one of
// the deleted repositories released pins, itself or through other deleted ones.
func (l Leader) findCopySources(fork model.RepoID, released []model.RepoID) ([]catalog.PinClaim, error) {
	var previous pinGraph
	// The deleted repositories take over pins concurrently. Two equal walks prove that neither has missed one.
	for range maxPinWalks {
		pins, claims, err := l.walkPins(fork, released)
		if err != nil || previous != nil && maps.EqualFunc(pins, previous, slices.Equal) {
			return claims, err
		}
		previous = pins
	}
	return nil, status.Errorf(status.Unavailable, "the pins of the deleted ancestors of %s changed during %d walks", fork, maxPinWalks)
}

func (l Leader) walkPins(fork model.RepoID, released []model.RepoID) (pins pinGraph, claims []catalog.PinClaim, err error) {
	var queue []catalog.PinKey
	for _, ancestor := range released {
		queue = append(queue, catalog.PinKey{Parent: ancestor, Fork: fork})
	}
	pins = pinGraph{}
	for ; len(queue) > 0; queue = queue[1:] {
		key := queue[0]
		if _, isVisited := pins[key]; isVisited {
			continue
		}
		state, err := router.Call(l.Context, l.Router, DescribeAncestorMethod, &PinCall{Key: key})
		if err != nil {
			return nil, nil, err
		}
		pins[key] = state.PinnedSeqs
		isRestoredFork := state.Phase == model.Deleted && state.CreatedAt == 0 && len(state.PinnedRepos) > 0
		if isRestoredFork || catalog.IsUnknownAncestorID(key.Parent) { // Its own ancestors may be unknown.
			unknown := catalog.PinClaim{Key: catalog.PinKey{Parent: catalog.GetUnknownAncestorID(fork.Shard()), Fork: fork}}
			if _, err := l.Propose(&catalog.Command{RecordPins: []catalog.PinClaim{unknown}}); err != nil {
				return nil, nil, err
			}
		}
		if state.Phase == model.Deleted && len(state.PinnedSeqs) > 0 {
			for _, pinned := range state.PinnedRepos {
				queue = append(queue, catalog.PinKey{Parent: pinned, Fork: key.Parent})
			}
			continue
		}
		if len(state.PinnedSeqs) > 0 {
			claims = append(claims, catalog.PinClaim{Key: catalog.PinKey{Parent: key.Parent, Fork: fork}, IsDirect: true})
		}
	}
	return pins, claims, nil
}
