package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

func TestResolve_knownIssueForgetsAnOldAttemptAfterFewOthers(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	recordAttempt := func(now int64) model.Attempt {
		attempt := model.Attempt{Nonce: c.GetAppliedIndex(), BaseIndex: c.GetAppliedIndex()}
		command := Command{Version: model.SupportedClusterVersion, Time: now, Attempts: []model.Attempt{attempt}, PutIdempotencyRecord: []byte("result")}
		require.NoError(t, applyNext(t, c, command).Err)
		return attempt
	}
	unanswered := recordAttempt(0)
	for index := range int64(2 * minAttemptRecords) {
		recordAttempt(index * attemptRetention.Milliseconds() / 16)
	}
	outcome := applyNext(t, c, Command{Resolve: &unanswered})
	knownbug.ExpectFailure(t, "a failover leaves the outcome of a push of over a minute unknown", func(t require.TestingT) { require.NoError(t, outcome.Err) })
}
