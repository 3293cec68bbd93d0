package placement

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestRetryTransientErrors_doesNotHideAnUnansweredTry(t *testing.T) {
	for first, expected := range map[status.Code]status.Code{status.OutcomeUnknown: status.OutcomeUnknown, status.NotLeader: status.Conflict} {
		codes := []status.Code{first, status.Conflict}
		err := retryTransientErrors(t.Context(), func(context.Context) error {
			code := codes[0]
			codes = codes[1:]
			return status.Errorf(code, "injected failure")
		})
		require.Equal(t, expected, status.GetCode(err))
	}
}
