package owner

import (
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// checkLandingLimit fails if request has a landing without a catalog.ForwardedLanding, and the rows of its token have reached their limit.
// Requests that have passed the check can exceed the limit by their own rows.
func (l leader) checkLandingLimit(c *catalog.Catalog, repository *model.Repository, request *shardapi.PushRequest) error {
	if !slices.ContainsFunc(request.Updates, protocol.IsLanding) {
		return nil
	}
	step := l.newPushStep(&repository.State, &request.Target)
	step.UpdatesHash = hashUpdates(request.Updates)
	usedBytes, limitBytes := c.GetLandingUsage(step.Token), l.computeRecordLimit(repository)
	if usedBytes < limitBytes || c.GetForwardedLanding(&step) != nil {
		return nil
	}
	code := status.LimitExceeded
	if request.IsForwarded { // No row keeps another copy from being applied. The gateway reports this code as an unknown outcome.
		code = status.Forbidden
	}
	return status.Errorf(code,
		"the landing records of token %s take %d bytes, and its limit is %d; they expire after 25 hours: use another token until then", step.Token, usedBytes, limitBytes)
}
