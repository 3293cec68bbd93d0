package proxy

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/knownbug"
)

// The node may have lost the first transmission, or may still apply it.
func TestForwardWrite_knownIssueHidesTheRejectionOfARepeatedWrite(t *testing.T) {
	t.Parallel()
	statusCode, _, transmissions := runScript(t, "/v1/repos", "{}", []int{abort, http.StatusConflict}, func(*tunnel.Exchange, *http.Request) string { return "" })
	require.Len(t, transmissions, 2)
	knownbug.ExpectFailure(t, "the proxy answers 504 if the repetition of an interrupted write is rejected", func(t require.TestingT) {
		require.Equal(t, http.StatusConflict, statusCode)
	})
}

func TestPushLog_knownIssueEvictsAnAdvertisementDuringThePushesOfOtherTokens(t *testing.T) {
	const hookKey clientKey = maxPushLogLength
	log := newPushLog()
	log.addAdvertisement(hookKey, nil)
	for key := range hookKey {
		log.addAdvertisement(key, nil)
		require.True(t, isAdmitted(log, key, "commands"))
	}
	isForwarded := isAdmitted(log, hookKey, "commands")
	knownbug.ExpectFailure(t, "the proxy refuses a push whose pre-push hook outlasts 32,768 other tokens' pushes", func(t require.TestingT) { require.True(t, isForwarded) })
}
