package catalogdb

import (
	"io"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/logqueue"
)

func TestFatalf_printsItsMessageWhileLogLinesAreQueued(t *testing.T) {
	const childVariable = "CATALOGDB_TEST_FATAL"
	if os.Getenv(childVariable) != "" {
		_, blockedOutput := io.Pipe()
		slog.SetDefault(slog.New(slog.NewTextHandler(logqueue.NewWriter(blockedOutput), nil)))
		exitOnReadError(io.ErrUnexpectedEOF)
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "gitfleet: read the catalog: unexpected EOF")
}
