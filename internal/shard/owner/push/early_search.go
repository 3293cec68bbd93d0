package push

import (
	"context"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/pushdedup"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
)

// The search for the original of a push with an old stamp can read minutes of events. It runs before the
// push enters the write queue, where DropCopies then reads only the last ones.

const (
	// maxSearchRounds bounds the attempts of a search to catch up with a busy repository.
	maxSearchRounds    = 4
	maxSearchLockCount = 1024
)

type searchKey struct {
	termToken
	updatesKey uint64
}

// earlySearches is safe for concurrent use.
type earlySearches struct {
	// locks gives each repository one search at a time, which bounds their memory.
	locks *otter.Cache[model.RepoID, *semaphore.Weighted]
	// unused has the searches that have outlasted the attempt of their push, for its next attempt.
	unused *otter.Cache[searchKey, *pushdedup.Search]
}

func newEarlySearches() *earlySearches {
	maxBytes := budget.ResendCache.GetBytes() / 4
	return &earlySearches{
		locks: otter.Must(&otter.Options[model.RepoID, *semaphore.Weighted]{MaximumSize: maxSearchLockCount}),
		unused: otter.Must(&otter.Options[searchKey, *pushdedup.Search]{
			MaximumWeight: uint64(maxBytes),
			Weigher: func(_ searchKey, search *pushdedup.Search) uint32 {
				return uint32(min(search.EstimateBytes(), maxBytes+1))
			},
		}),
	}
}

// searchEarly sets write.search if the search is long, and then checks the attempt again. The caller calls release after the write, also after an error.
func (l Leader) searchEarly(ctx context.Context, repository *model.Repository, write *QueuedWrite) (release func(), err error) {
	request, release := &write.Call.Request, func() {}
	if !isGitPush(request) || repository.State.FirstRewindSeq == 0 && request.Stamp.IsZero() {
		return release, nil
	}
	push := DescribePush(request)
	state, isLong, err := l.checkSearchLength(ctx, repository, &request.Target, &push)
	if !isLong {
		return release, err
	}
	searches, key := l.service.earlySearches, searchKey{l.getTermToken(state), push.ComputeUpdatesKey()}
	lock, _ := searches.locks.SetIfAbsent(state.Repo, semaphore.NewWeighted(1))
	if err := lock.Acquire(ctx, 1); err != nil {
		return release, status.Errorf(status.Unavailable, "wait for another search of the ref events: %v", err)
	}
	release = func() { lock.Release(1) }
	push.Search, _ = searches.unused.Invalidate(key)
	for round := 0; isLong && round < maxSearchRounds; round++ {
		if err := state.PrepareSearch(&push); err != nil || push.Search == nil {
			release()
			return func() {}, err
		}
		if repository, err = l.Replica.GetLiveRepository(state.Repo); err != nil {
			return release, err
		}
		if state, isLong, err = l.checkSearchLength(ctx, repository, &request.Target, &push); err != nil {
			return release, err
		}
	}
	if err := l.CheckWrite(ctx, func(c *catalog.Catalog) error { return c.CheckAttemptStart(write.Call.Attempt) }); err != nil {
		searches.unused.Set(key, push.Search)
		return release, err
	}
	write.search, write.searchTerm = push.Search, l.Term
	return release, nil
}

// checkSearchLength returns the part of the state that determines the search for push.
func (l Leader) checkSearchLength(ctx context.Context, repository *model.Repository, target *shardapi.Target, push *pushdedup.Push) (_ *pushdedup.State, isLong bool, err error) {
	state := l.NewDedupState(ctx, repository, target.TokenID)
	if push.IgnoresRedirect {
		l.getPendingStamps(&state).PeekStamp(push)
		err = l.ViewCatalog(ctx, func(c *catalog.Catalog) error {
			state.HasTagRecord = hasTagRecord(c, target, push)
			return nil
		})
	}
	if err == nil {
		isLong, err = state.NeedsLongSearch(push)
	}
	return &state, isLong, err
}
