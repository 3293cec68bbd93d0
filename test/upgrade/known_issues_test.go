package upgrade

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestMigration_knownIssueServesASwappedPackBeforeItsVerification(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version3Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	writeTwins(d).swap(t, d.node, 0)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, string(failpoint.ExtentRewrite)), nil, 0o600))
	d.node.Command = slices.Concat([]string{"env", failpoint.DirectoryVariable + "=" + directory, testcluster.GetExecutable(t)}, d.node.Command[1:])
	d.cluster.StartAll()
	fetchRequest := "0032want " + d.repositories["team-0/app"].RunGit("rev-parse", "HEAD") + "\n00000009done\n"
	response, err := d.node.TrySend(http.MethodPost, "/team-0/app.git/git-upload-pack", fetchRequest, http.Header{"Content-Type": {"application/x-git-upload-pack-request"}})
	require.NoError(t, err)
	otherContent := readFile(t, filepath.Join(d.repositories["team-1/app"].Directory, "data"))
	knownbug.ExpectFailure(t, "a swapped pack from before cluster version 4 is served until its verification", func(t require.TestingT) {
		require.False(t, bytes.Contains(response.Body, otherContent[:100]), "team-0/app has served the file of team-1/app")
	})
}

func TestUpgrade_knownIssueCollectsNoGarbageFromBeforeVersion3(t *testing.T) {
	t.Parallel()
	d := startSingleNode(t, testcluster.Version2Release)
	writeGarbage := func(name string) (commitPath string) {
		target := d.createRepository(name, "sha1")
		d.pushCommit(target, smallPushBytes)
		commit := d.pushCommit(target, smallPushBytes)
		d.rewindMain(target)
		return "/v1/repos/" + name + "/commits/" + commit
	}
	oldPath := writeGarbage("team/old")
	d.node.Command = append(d.node.Command, "--unreachable-retention=1s")
	restartWithCurrentBinary(d)
	newPath := writeGarbage("team/new")
	testcluster.WaitUntil(t, func() error {
		if statusCode := d.node.Send(http.MethodGet, newPath, nil).StatusCode; statusCode != http.StatusNotFound {
			return fmt.Errorf("%s has the status %d, expected 404", newPath, statusCode)
		}
		return nil
	})
	statusCode := d.node.Send(http.MethodGet, oldPath, nil).StatusCode
	knownbug.ExpectFailure(t, "the daily collection ignores garbage from before cluster version 3", func(t require.TestingT) {
		require.Equal(t, http.StatusNotFound, statusCode)
	})
}
