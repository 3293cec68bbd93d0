package gateway

import (
	"cmp"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// parseLandingMode converts the field landing.
func parseLandingMode(text string) (model.LandingMode, error) {
	mode, isKnown := map[string]model.LandingMode{api.LandingMerge: model.LandingMerge, api.LandingRebase: model.LandingRebase}[text]
	if !isKnown {
		return mode, status.Errorf(status.Invalid, "landing is %.40q: expected merge or rebase", text)
	}
	return mode, nil
}

func formatLandingMode(mode model.LandingMode) string {
	if mode == model.LandingRebase {
		return api.LandingRebase
	}
	return api.LandingMerge
}

// refError is an error with the details that let a client decide how to continue.
type refError struct {
	error
	currentTip string
	paths      []string
}

func (e *refError) Unwrap() error { return e.error }

// decodeLandingRecord reads the idempotency record of a landing, which the owner writes.
func decodeLandingRecord(data []byte) (model.Landing, error) {
	var result model.PushResult
	if _, err := result.UnmarshalMsg(data); err != nil || len(result.Landings) != 1 {
		return model.Landing{}, status.Errorf(status.Internal, "the idempotency record is not that of one landing: %v", err)
	}
	return result.Landings[0], nil
}

// convertLandingResult returns the outcome of a push whose only update is a landing on branch.
func convertLandingResult(branch string, result *model.PushResult) (landing model.Landing, err error) {
	update, reason := model.RefUpdate{Name: protocol.BranchPrefix + branch}, cmp.Or(result.Rejections...)
	if len(result.Landings) == 0 {
		return landing, convertPushResult(update, result)
	}
	landing = result.Landings[0]
	failure := &refError{currentTip: landing.Old.String()}
	switch {
	case reason == "":
		return landing, nil
	case reason == protocol.MissingBranchReason:
		return landing, status.Errorf(status.Invalid, "branch %q does not exist", branch)
	case reason == protocol.StaleReason:
		failure.error = status.Errorf(status.Conflict, "%s is not at expected_tip", update.Name)
	case reason == protocol.NonFastForwardReason:
		failure.error = status.Errorf(status.Conflict, "%s has commits that the source lacks: use the strategy merge, squash or rebase", update.Name)
	case reason == protocol.UnreducedPackReason || reason == protocol.BatchLimitReason:
		return landing, status.Errorf(status.Unavailable, "%s was not updated: %s", update.Name, reason)
	case !landing.IsUnmergeable && strings.Contains(reason, protocol.LimitPrefix):
		failure.error = status.Errorf(status.LimitExceeded, "%s was not updated: %s", update.Name, reason)
	case !landing.IsUnmergeable:
		failure.error = convertPushResult(update, result)
	default:
		if len(landing.Conflicts) > 0 {
			reason += " (first cause: " + landing.Conflicts[0].Reason + ")"
		}
		failure.error = status.Errorf(mergeConflict, "%s was not updated: %s", update.Name, reason)
	}
	for _, conflict := range landing.Conflicts {
		failure.paths = append(failure.paths, conflict.Path)
	}
	return landing, failure
}
