package scenario

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/report"
)

func TestAcceptExpiry_countsEarlyExpiryAsWrong(t *testing.T) {
	past, future := time.Now(), time.Now().Add(24*time.Hour)
	notFound, unavailable := &gitclient.HTTPError{Status: http.StatusNotFound}, &gitclient.HTTPError{Status: http.StatusServiceUnavailable}
	require.Equal(t, report.Completed, classifyError(acceptExpiry(notFound, past)))
	require.Equal(t, report.Wrong, classifyError(acceptExpiry(notFound, future)))
	require.Equal(t, report.Refused, classifyError(acceptExpiry(unavailable, past)))
}
