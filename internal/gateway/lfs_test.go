package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestWriteLFSError_namesTheReasonOfARetryableFailure(t *testing.T) {
	for _, code := range []status.Code{status.Overloaded, status.Unavailable, status.OutcomeUnknown} {
		response := httptest.NewRecorder()
		require.Equal(t, http.StatusTooManyRequests, writeLFSError(response, status.Errorf(code, "text")))
		require.JSONEq(t, fmt.Sprintf(`{"message": "text", "reason": %q}`, code), response.Body.String())
	}
}
