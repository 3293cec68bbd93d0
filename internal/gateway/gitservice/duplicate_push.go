package gitservice

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// A transport may deliver one push twice. The owner does not apply both: see package pushdedup.
// This file keeps the failure of one transmission from being reported as that of the push.

// Delivery is what a transport knows about the transmission of a push.
type Delivery interface {
	// MayBeResent reports whether an earlier transmission may have been applied without this one learning its outcome.
	MayBeResent() bool
	// IdentifyPush sets the fields of request by which the owner recognizes a repetition. It may enable capabilities in commands.
	IdentifyPush(commands *protocol.PushRequest, request *shardapi.PushRequest)
}

var errPossibleCopy = status.Errorf(status.OutcomeUnknown, protocol.PossibleCopyReason)

// refusalCauses describes the codes which guarantee that a request was not applied, for a cause that can change.
var refusalCauses = map[status.Code]string{
	status.Overloaded:      "the server is overloaded",
	status.Unavailable:     "the repository is unavailable",
	status.NotFound:        "",
	status.Forbidden:       "",
	status.Unauthenticated: "",
}

func isRefusal(code status.Code) bool {
	_, found := refusalCauses[code]
	return found
}

// GetRefusalCode returns the code with which err refuses one transmission of a push, or "" if that may be applied.
func GetRefusalCode(err error) status.Code {
	if code := status.GetCode(err); isRefusal(code) {
		return code
	} else if errors.Is(err, errPossibleCopy) {
		return status.Conflict
	}
	return ""
}

// ConvertRefusal returns err, or an unknown outcome if err refuses what may be the copy of a push.
// It omits the message of a retryable error, which can state that nothing was applied.
func ConvertRefusal(delivery Delivery, err error) error {
	cause, isRefused := refusalCauses[status.GetCode(err)]
	if !isRefused || !delivery.MayBeResent() {
		return err
	}
	return status.Errorf(status.OutcomeUnknown,
		"git or a proxy may have resent this push, so %s; this copy was refused: %s", protocol.PossibleCopyReason, cmp.Or(cause, err.Error()))
}

// checkReport fails with errPossibleCopy if result may not be the outcome of the push.
func (e *pushExchange) checkReport(result *model.PushResult) error {
	isCopy := slices.Contains(result.Rejections, protocol.PossibleCopyReason)
	// A spooled pack can fail before the owner searches for its original, which may have used up the quota.
	if result.UnpackError != "" && (isCopy || e.delivery.MayBeResent() && e.input.Size > model.MaxSmallPushBytes) {
		return fmt.Errorf("git or a proxy may have resent this push, so %w; this copy failed: %s", errPossibleCopy, result.UnpackError)
	}
	if isCopy {
		return fmt.Errorf("this push may have arrived twice, so %w; fetch, and push again if needed", errPossibleCopy)
	}
	return nil
}
