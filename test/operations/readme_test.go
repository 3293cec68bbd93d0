package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/test/testcluster"
)

func TestReadme_sessionRunsOnTheHistoryOfThisProject(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	session := regexp.MustCompile("bin/gitfleet repo import [^`]*").Find(readme)
	checkout := t.TempDir()
	runScript := func(directory, script string, arguments ...string) string {
		command := exec.Command("sh", append([]string{"-ec", script}, arguments...)...)
		command.Dir, command.Env = directory, gittest.BuildEnvironment("TMPDIR="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runScript("../..", `git clone -q . "$0" && cd "$0" && git checkout -q -B main && mkdir bin && ln -s "$1" bin/gitfleet`, checkout, testcluster.GetExecutable(t))
	startClusterCommand(t, filepath.Join(checkout, "gitfleet-data"), testcluster.ReservePorts(t), 3)
	require.Contains(t, runScript(checkout, string(session)), "\n+An agent was here.\n")
}
