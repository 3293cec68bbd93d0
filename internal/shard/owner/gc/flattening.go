package gc

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

const (
	maxKeptLineages, maxRefusedFlattenings = 256, 16384
	// MaxCollectionWait and maxFlatteningAttempts bound the delay of a fork by collections of its parent.
	MaxCollectionWait     = 3 * time.Second
	maxFlatteningAttempts = 8
)

// keptLineageCache has the lists of over actorapi.MaxAncestors layers that need no flattening, so that a burst of forks calls no worker.
type keptLineageCache = lru.Cache[string, struct{}]

func newKeptLineageCache() *keptLineageCache {
	cache, _ := lru.New[string, struct{}](maxKeptLineages) // Fails only for a size below 1.
	return cache
}

// refusedFlatteningCache has the MaxBytes of each repository at the time at which its flattening exceeded a limit.
type refusedFlatteningCache = lru.Cache[model.RepoID, int64]

func newRefusedFlatteningCache() *refusedFlatteningCache {
	cache, _ := lru.New[model.RepoID, int64](maxRefusedFlattenings) // Fails only for a size below 1.
	return cache
}

// IsFlatteningRefused reports whether a flattening of repository has exceeded a limit under its present quota.
func (l Leader) IsFlatteningRefused(repository *model.Repository) bool {
	maxBytes, found := l.service.refusedFlattenings.Peek(repository.State.ID)
	return found && maxBytes == repository.MaxBytes
}

// flattenBeforeFork waits for the flattening of parent, if one is due. If that fails, the fork is still correct and has a longer lineage.
func (l Leader) flattenBeforeFork(ctx context.Context, parent *model.RepoState) {
	if len(parent.Lineage.Ancestors) <= actorapi.MaxAncestors {
		return
	}
	key := fmt.Sprint(parent.Lineage.Ancestors)
	if _, isKept := l.service.keptLineages.Get(key); isKept {
		return
	}
	flattening, err := kernel.CallActor(ctx, l.Leader, parent.ID, actorapi.CheckFlattening, &actorapi.ListRefsRequest{Repo: *parent})
	if err == nil && !flattening.IsDue {
		l.service.keptLineages.Add(key, struct{}{})
		return
	}
	defer timeline.RecordStage(ctx, "flatten", time.Now())
	// A collection excludes the flattening, and another one can start before the compaction does.
	collectionContext, cancel := context.WithTimeout(ctx, MaxCollectionWait)
	defer cancel()
	for attempt := 0; attempt < maxFlatteningAttempts && l.waitForCollection(collectionContext, parent.ID); attempt++ {
		select {
		case result := <-l.StartCompaction(parent.ID, MinorCompaction):
			current, err := l.Replica.GetLiveRepository(parent.ID)
			if result.Err != nil || err != nil || len(current.State.Lineage.Ancestors) < len(parent.Lineage.Ancestors) || l.IsFlatteningRefused(current) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// waitForCollection returns false if the running collection of id outlasts ctx or its ForkDeadline.
func (l Leader) waitForCollection(ctx context.Context, id model.RepoID) bool {
	running, found := l.State.Collections.Load(id)
	if !found {
		return true
	}
	collection := running.(*RunningCollection)
	ctx, cancel := context.WithDeadline(ctx, collection.ForkDeadline)
	defer cancel()
	if ctx.Err() != nil {
		return false
	}
	select {
	case <-collection.Finished:
		return true
	case <-ctx.Done():
		return false
	}
}
