package visibility

import (
	"crypto/sha256"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/budget"
)

// The search from one root may cost about an eighth of a walk of the whole history, which the
// reachable set needs once for all roots.
const (
	minSearchCost       revwalk.Cost = 50_000_000
	searchCostPerObject revwalk.Cost = 500
	// Once that walk is cached, the reachable set of another root costs about 1/sharedWalkDivisor of such a search.
	sharedWalkDivisor = 64
)

// searchKey is a digest of a root and of the packs up to its own.
type searchKey = [sha256.Size]byte

// searches lets the requests of one process continue each other's search. A partial clone sends a
// request for each commit that it inspects.
var searches = otter.Must(&otter.Options[searchKey, *revwalk.HistorySearch]{
	MaximumWeight: budget.HistorySearchCacheBytes,
	Weigher:       func(_ searchKey, search *revwalk.HistorySearch) uint32 { return uint32(search.EstimateSize()) },
})

// searchHistory removes from contents what a bounded search from root finds. If isComplete is set,
// root does not reach the remaining objects.
func (c Checker) searchHistory(walker *revwalk.Walker, contents *revwalk.Set, root odb.Location) (isComplete bool, err error) {
	digest, maxCost := sha256.New(), minSearchCost
	digest.Write(c.store.GetHash(root))
	for _, stored := range c.store.ListPacks()[:root.Pack+1] {
		packKey := stored.Index.GetKey()
		digest.Write(packKey[:])
		maxCost += searchCostPerObject * revwalk.Cost(stored.Index.Len())
	}
	key := searchKey(digest.Sum(nil))
	previous, found := searches.GetIfPresent(key)
	if !found {
		if previous, err = walker.StartSearch(root); err != nil {
			return false, err
		}
	}
	// The objects of root and of its nearest ancestors are found without a call to another process.
	search, err := walker.ContinueSearch(previous, contents, maxCost, maxCost/sharedWalkDivisor)
	hasSharedWalk := c.store.GetRestriction().HasSharedWalk
	if err == nil && contents.Len() > 0 && !search.IsComplete() && (hasSharedWalk == nil || !hasSharedWalk(c.ctx)) {
		search, err = walker.ContinueSearch(search, contents, maxCost, maxCost)
	}
	searches.Set(key, search)
	return search.IsComplete(), err
}
