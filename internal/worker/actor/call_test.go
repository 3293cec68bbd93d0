package actor

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestHost_RunCall_makesDiskErrorsRetryable(t *testing.T) {
	host := newTestNode(t).host
	for cause, expectedCode := range map[error]status.Code{
		syscall.EIO: status.Unavailable, syscall.EMFILE: status.Unavailable, syscall.EINVAL: status.Internal,
		status.Errorf(status.Corrupt, "injected failure"): status.Corrupt,
	} {
		err := host.RunCall(t.Context(), func(context.Context) error { return &os.PathError{Op: "open", Path: "pack", Err: cause} })
		require.ErrorIs(t, err, cause)
		require.Equal(t, expectedCode, status.GetCode(err), "cause: %v", cause)
	}
}
