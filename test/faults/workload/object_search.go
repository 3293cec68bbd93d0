package workload

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/test/faults/history"
)

// checkObjectSearch records a defect if the search for collected contradicts a later fetch of it from one of targets.
// No target may be a restricted fork that hides the commit, because the admin token finds that copy.
func (s *session) checkObjectSearch(collected *commit, targets ...*repository) {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return
	}
	defer admin.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(s.ctx, retryTimeout)
	defer cancel()
	for _, target := range targets {
		if target == nil {
			continue
		}
		result, err := admin.SearchObjects(ctx, model.GetNamespace(target.name), []string{collected.id.String()})
		if err != nil || slices.Contains(result.Unsearched, target.name) {
			continue
		}
		endpoint, isHolder := s.pickEndpoint(), slices.Contains(result.Holders, target.name)
		operation := s.beginOperation(history.Probe, target, endpoint)
		_, err = probeByFetch(target.getRemote(endpoint), collected.id)
		isMissing := err != nil && missingPattern.MatchString(err.Error())
		if s.rollback.Load() == nil && (err == nil && !isHolder || isMissing && isHolder) {
			operation.Commit, operation.Defect = collected.id.String(), "the object search contradicts a fetch by id"
			s.recordOperation(operation, err)
		}
	}
}
