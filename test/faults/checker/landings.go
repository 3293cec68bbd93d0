package checker

import (
	"slices"
	"strings"
	"time"

	"gitfleet/test/faults/history"
)

// checkLandings compares each list of landed commits with the landings.
func (c *checker) checkLandings() {
	var followedAt time.Duration
	for _, operation := range c.operations {
		switch {
		case operation.Outcome != history.OK:
		case operation.Kind == history.Follow:
			followedAt = operation.Start
		case operation.Kind == history.ListFollowed:
			c.checkLandedMessages(operation, followedAt)
		case operation.Kind == history.ListLanded:
			c.checkLandedMessages(operation, operation.Start)
		}
	}
}

// checkLandedMessages requires listing to have each commit that was acknowledged before deadline, none
// twice, and none whose every landing was refused. It must have the file of each that was not reverted, and no other.
func (c *checker) checkLandedMessages(listing *history.Operation, deadline time.Duration) {
	counts, mayBeApplied := map[string]int{}, map[string]bool{}
	for _, message := range listing.Messages {
		counts[message]++
	}
	expectedPaths := slices.DeleteFunc(slices.Sorted(slices.Values(listing.Messages)), func(message string) bool {
		return strings.HasPrefix(message, history.RevertPrefix) || counts[history.RevertPrefix+message] > 0
	})
	if !slices.Equal(slices.Compact(expectedPaths), listing.Paths) {
		c.reportf(Landing, "%s has the files %v instead of one for each commit that was not reverted", listing.Kind, listing.Paths)
	}
	for _, landing := range c.operations {
		if landing.Kind != history.Land || !landing.MayBeApplied() {
			continue
		}
		mayBeApplied[landing.Message] = true
		if landing.Outcome == history.OK && landing.End < deadline && counts[landing.Message] == 0 {
			c.reportf(Landing, "%s lacks an acknowledged commit: %s", listing.Kind, landing)
		}
	}
	for message, count := range counts {
		if count > 1 || !mayBeApplied[message] {
			c.reportf(Landing, "%s has %d commits with the message %q, whose landing may be applied: %t", listing.Kind, count, message, mayBeApplied[message])
		}
	}
}
