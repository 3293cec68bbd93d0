package kernel

import (
	"sync/atomic"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

// WriteProgress records whether the change that one call requests may be in the log. From then on, Handle reports
// every error of the call as status.OutcomeUnknown, so no handler has to. See journal/bugs/refusal-after-commit.md.
type WriteProgress struct{ mayBeApplied atomic.Bool }

// recordProposal takes the result of a proposal of command for the calls of l.Writes.
func (l Leader) recordProposal(command *catalog.Command, outcome *catalog.Outcome, err error) {
	if status.IsRefusal(err) || outcome.Err != nil || outcome.Repeated || !isRequestedChange(command) {
		return
	}
	for _, write := range l.Writes {
		write.mayBeApplied.Store(true)
	}
}

// isRequestedChange is false for the commands that only prepare a change or follow it, which no client can observe.
func isRequestedChange(command *catalog.Command) bool {
	if command.Create != nil {
		return command.Create.Phase != model.PendingFork
	}
	return command.Commit != nil || command.Audit != nil || len(command.Attempts) > 0 || command.PutIdempotencyRecord != nil ||
		command.Revoke != nil || command.Import != nil || command.LinkFork != nil
}

// convertError returns the error of the call whose handler has returned err, which may be nil.
func (w *WriteProgress) convertError(err error) error {
	if err == nil || !w.mayBeApplied.Load() {
		return err
	}
	return status.MarkOutcomeUnknown(err)
}
