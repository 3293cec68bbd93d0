package read

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

// See journal/design/worker-cpu.md.
const (
	// A repository's entry has at most maxRecentPushCount packs of up to maxRecentPushBytes each.
	maxRecentPushCount = 4
	maxRecentPushBytes = 32 << 10
	// recentPushOverheadBytes approximates the heap that a push occupies beside its pack and index.
	recentPushOverheadBytes = 256
)

// recentPushes is an immutable input of uploadpack.ServeStoredPushes. It is valid only for
// the committed state with effectID.
type recentPushes struct {
	effectID uint64
	pushes   []uploadpack.StoredPush
}

func (r recentPushes) estimateSize() (size int) {
	for index := range r.pushes {
		size += cap(r.pushes[index].Pack) + cap(r.pushes[index].Index) + recentPushOverheadBytes
	}
	return size
}

// recentPushCache lets a leader answer a fetch of a repository's last pushes without its actor.
// It evicts the repository whose last push is the oldest, and is safe for concurrent use.
type recentPushCache struct {
	maxBytes  int
	mutex     sync.Mutex
	usedBytes int
	entries   *simplelru.LRU[model.RepoID, recentPushes]
}

func newRecentPushCache() *recentPushCache {
	c := &recentPushCache{maxBytes: int(budget.RecentPushCache.GetBytes())}
	subtractEntry := func(_ model.RepoID, entry recentPushes) { c.usedBytes -= entry.estimateSize() }
	c.entries, _ = simplelru.NewLRU(math.MaxInt, subtractEntry) // Fails only for a size below 1.
	return c
}

// serveFetch returns nil if the actor has to answer request.
func (c *recentPushCache) serveFetch(request *actorapi.FetchRequest) *actorapi.FetchResponse {
	response, isServed := uploadpack.ServeStoredPushes(c.ListPushes(&request.Repo), request.Repo.Format, request.Body, request.ProtocolV2)
	if !isServed {
		return nil
	}
	return &actorapi.FetchResponse{Prefix: response.Prefix, Plan: response.Plan, SideBand: response.SideBand}
}

func (c *recentPushCache) ListPushes(state *model.RepoState) []uploadpack.StoredPush {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, _ := c.entries.Peek(state.ID); entry.effectID == state.EffectID {
		return entry.pushes
	}
	return nil
}

// AddBatch records a batch whose effect has committed. A batch that updates a tag empties the
// repository's entry, since the tag may name one of the objects. So does a garbage collection.
func (c *recentPushCache) AddBatch(request *actorapi.PrepareRequest, prepared *actorapi.PrepareResponse) {
	entry := recentPushes{effectID: prepared.Change.EffectID}
	if !slices.ContainsFunc(request.Mutations, updatesTag) && prepared.Change.Collection == nil {
		entry.pushes = selectRecentPushes(c.ListPushes(&request.Repo), request.Mutations, prepared.CommitDiffs)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries.Remove(request.Repo.ID); len(entry.pushes) == 0 {
		return
	}
	c.entries.Add(request.Repo.ID, entry)
	for c.usedBytes += entry.estimateSize(); c.usedBytes > c.maxBytes; {
		c.entries.RemoveOldest()
	}
}

func (c *recentPushCache) remove(id model.RepoID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(id)
}

func updatesTag(mutation actorapi.Mutation) bool {
	return slices.ContainsFunc(mutation.Updates, func(update model.RefUpdate) bool { return strings.HasPrefix(update.Name, protocol.TagPrefix) })
}

// selectRecentPushes returns the newest of older and diffs. It copies the packs of mutations,
// which may alias larger request buffers.
func selectRecentPushes(older []uploadpack.StoredPush, mutations []actorapi.Mutation, diffs []actorapi.CommitDiff) []uploadpack.StoredPush {
	pushes := append(make([]uploadpack.StoredPush, 0, min(len(older)+len(diffs), maxRecentPushCount)), older...)
	for _, diff := range diffs[max(len(diffs)-maxRecentPushCount, 0):] {
		if data := mutations[diff.MutationIndex].Pack; len(data) <= maxRecentPushBytes {
			if len(pushes) == maxRecentPushCount {
				pushes = slices.Delete(pushes, 0, 1)
			}
			pushes = append(pushes, uploadpack.StoredPush{Commit: diff.Commit, Parent: diff.Parent, Pack: bytes.Clone(data), Index: bytes.Clone(diff.Index)})
		}
	}
	return pushes
}
