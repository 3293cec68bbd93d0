package fork

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
)

const maxConcurrentForkReads = 32

// beforeFirstFork is the lowest id of shard 1. It follows the holders of every other catalog.ReferenceKind.
var beforeFirstFork = model.RepoID{3: 1}

// listForks takes the ids from the parent's pins, and the records from the shards of the forks.
func (l Leader) listForks(ctx context.Context, call *shardapi.ListForksCall) (*shardapi.ForkPage, error) {
	parent, err := l.ReadRepository(ctx, &call.Parent)
	if err != nil {
		return nil, err
	}
	after := catalog.PinKey{Parent: parent.State.ID, Fork: call.After}
	if after.GetKind() != catalog.ForkReference {
		after.Fork = beforeFirstFork
	}
	pins, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []catalog.PinKey { return c.ListPins(after, call.Limit+1) })
	if err != nil {
		return nil, err
	}
	page := new(shardapi.ForkPage)
	pins = slices.DeleteFunc(pins, func(key catalog.PinKey) bool { return key.Parent != parent.State.ID })
	if len(pins) > call.Limit {
		pins, page.Last = pins[:call.Limit], pins[call.Limit-1].Fork
	}
	var calls []ReadForksCall
	for _, key := range pins {
		if len(calls) == 0 || calls[len(calls)-1].Forks[0].Shard() != key.Fork.Shard() {
			calls = append(calls, ReadForksCall{Parent: key.Parent})
		}
		last := &calls[len(calls)-1]
		last.Forks = append(last.Forks, key.Fork)
	}
	parts := make([]shardapi.Repositories, len(calls))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentForkReads)
	for index := range calls {
		group.Go(func() error {
			forks, err := router.Call(ctx, l.Router, ReadForksMethod, &calls[index])
			if err == nil {
				parts[index] = *forks
			}
			return err
		})
	}
	err = group.Wait()
	page.Forks = slices.Concat(parts...)
	return page, err
}

func (l Leader) readForks(ctx context.Context, call *ReadForksCall) (*shardapi.Repositories, error) {
	forks := new(shardapi.Repositories)
	return forks, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, id := range call.Forks {
			fork := c.GetRepository(id)
			if fork == nil || fork.ParentID != call.Parent {
				continue
			}
			if _, err := kernel.FindTarget(c, &shardapi.Target{Name: fork.Name, ID: id}); err == nil {
				*forks = append(*forks, fork)
			}
		}
		return nil
	})
}
