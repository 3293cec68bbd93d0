package owner

import (
	"slices"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/quota"
)

// maxClonedTips bounds the `.have` lines that clones add to an advertisement, at 51 bytes each.
// It covers a clone that is 500 commits behind, even if each of those was cloned too.
const maxClonedTips = 512

// clonedTipCache remembers at which commits each repository was cloned, newest first. A Git client leaves
// out of a push only what is behind an advertised commit that it has, and a shallow clone has no other.
// Losing an entry costs a larger upload. See journal/landing.md.
type clonedTipCache struct {
	entries *otter.Cache[tipKey, []object.ID]
}

// tipKey changes whenever a repository may have lost a commit: with a recovery, and with a garbage collection.
type tipKey struct {
	termRepository
	collectedSeq uint64
}

func (l leader) newTipKey(state *model.RepoState) tipKey {
	return tipKey{termRepository{l.term, state.ID}, state.Collected.End}
}

func newClonedTipCache() clonedTipCache {
	return clonedTipCache{otter.Must(&otter.Options[tipKey, []object.ID]{
		MaximumWeight: uint64(quota.ClonedTipCache.GetBytes()),
		Weigher:       func(_ tipKey, tips []object.ID) uint32 { return uint32(128 + cap(tips)*len(object.ID{})) },
	})}
}

func (c clonedTipCache) addTips(key tipKey, added []object.ID) {
	if len(added) == 0 {
		return
	}
	c.entries.Compute(key, func(older []object.ID, _ bool) ([]object.ID, otter.ComputeOp) {
		tips := slices.Clone(added)
		for _, tip := range older {
			if len(tips) < maxClonedTips && !slices.Contains(added, tip) {
				tips = append(tips, tip)
			}
		}
		return tips, otter.WriteOp
	})
}

// extendHaves adds to list the cloned tips that it does not yet have as `.have` lines. It does not modify the old slice.
func (c clonedTipCache) extendHaves(key tipKey, list *model.RefList) {
	tips, _ := c.entries.GetIfPresent(key)
	listed := slices.Clip(list.Haves)
	list.Haves = listed
	for _, tip := range tips {
		if !slices.Contains(listed, tip) {
			list.Haves = append(list.Haves, tip)
		}
	}
}
