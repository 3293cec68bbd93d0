package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestStart_createsItsFileAndWaitsForATime(t *testing.T) {
	start := Start{File: filepath.Join(t.TempDir(), "start")}
	var generator errgroup.Group
	var actual time.Time
	generator.Go(func() (err error) {
		actual, err = start.getTime(t.Context())
		return err
	})
	require.Eventually(t, func() bool { _, err := os.Stat(start.File); return err == nil }, time.Minute, time.Millisecond)
	require.NoError(t, os.WriteFile(start.File, []byte("1700000000\n"), 0o600))
	require.NoError(t, generator.Wait())
	require.Equal(t, time.Unix(1700000000, 0), actual)

	require.NoError(t, os.WriteFile(start.File, []byte("noon"), 0o600))
	_, err := start.getTime(t.Context())
	require.ErrorContains(t, err, "contains no Unix time")
}
