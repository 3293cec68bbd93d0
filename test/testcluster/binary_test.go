package testcluster

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

// test/run runs these tests first, so that no cluster waits for a build or runs beside one.

func TestGetExecutable_buildsThisCheckout(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	requireVersionOutput(t, GetExecutable(t))
}

func TestGetReleasedExecutable_buildsEachRelease(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for _, release := range []string{Version1Release, Version2Release, Version3Release, Version4Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			requireVersionOutput(t, GetReleasedExecutable(t, release))
		})
	}
}

func requireVersionOutput(t *testing.T, executable string) {
	output, err := exec.Command(executable, "--version").CombinedOutput()
	require.NoError(t, err, "%s --version: %s", executable, output)
	require.Contains(t, string(output), "gitfleet version ")
}
