package pushdedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

// A proxy without a forwarding header sends a copy on the connection of an advertisement, so it counts as a first
// transmission. The delayed original arrives after the copy was rejected.
func TestState_CheckPush_knownIssueAppliesAPushThatWasRejectedOnASharedConnection(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	push := r.beginCommand(t, pusher, false, takeLock)
	r.commitChanges(other, takeLock)
	r.requireOutcome(t, rejected, push)
	r.commitChanges(other, releaseLock)
	actual, _ := r.decidePush(t, pusher, resend(push))
	knownbug.ExpectFailure(t, "a push that was rejected on a shared connection is applied", func(t require.TestingT) { require.NotEqual(t, accepted, actual) })
}
