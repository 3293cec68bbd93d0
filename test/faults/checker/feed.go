package checker

import (
	"fmt"
	"slices"
	"time"

	"gitfleet/test/faults/history"
)

func (c *checker) checkFeeds() {
	acknowledged := map[string][]*history.Operation{}
	for _, operation := range c.operations {
		if operation.Kind == history.Push && operation.Outcome == history.OK && !c.isDropped(operation) {
			acknowledged[operation.Repo] = append(acknowledged[operation.Repo], operation)
		}
	}
	for _, operation := range c.operations {
		if len(operation.Events) == 0 {
			continue
		}
		if err := c.checkFeed(operation, acknowledged[operation.Repo]); err != nil {
			c.reportf(EventFeed, "%v: %s", err, operation)
		}
	}
}

// checkFeed requires the events to form a chain from the repository's first refs, and to contain
// every push that was acknowledged before one of the reported pushes started.
func (c *checker) checkFeed(feed *history.Operation, acknowledged []*history.Operation) error {
	refs, events := c.snapshots[feed.Repo], feed.Events
	if fork := c.creations[feed.Repo]; fork != nil && isRestricted(fork) &&
		slices.Equal(events[0], []history.Update{{Ref: *fork.Ref, New: refs[*fork.Ref]}}) {
		events = events[1:]
	}
	reported := map[*history.Operation]bool{}
	var latestStart time.Duration
	for index, event := range events {
		for _, update := range event {
			if refs[update.Ref] != update.Old {
				return fmt.Errorf("event %d has the update %+v, but the previous value is %q", index, update, refs[update.Ref])
			}
			if refs[update.Ref] = update.New; update.New == "" {
				continue
			}
			push := c.origins[update.New].push
			if push == nil || push.Repo != feed.Repo || !push.MayBeApplied() || c.origins[update.New].update.IsRejected {
				return fmt.Errorf("event %d has the update %+v, which was not applied", index, update)
			}
			if (push.IsAtomic || push.Outcome == history.OK) && !containsPush(event, push) {
				return fmt.Errorf("event %d has only a part of %s", index, push)
			}
			reported[push], latestStart = true, max(latestStart, push.Start)
		}
	}
	for _, push := range acknowledged {
		if push.End < latestStart && !reported[push] {
			return fmt.Errorf("no event reports %s", push)
		}
	}
	return nil
}

func containsPush(event []history.Update, push *history.Operation) bool {
	return !slices.ContainsFunc(push.Updates, func(update history.Update) bool {
		return !update.IsRejected && !slices.Contains(event, history.Update{Ref: update.Ref, Old: update.Old, New: update.New})
	})
}
