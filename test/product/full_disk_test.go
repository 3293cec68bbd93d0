package product

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// startFixtureWithDiskLimit returns a function that sets a failpoint on every node.
func startFixtureWithDiskLimit(t *testing.T, flags ...string) (*fixture, func(failpoint.Name)) {
	directory := t.TempDir()
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: append(flags, "--restore-window=1h"), ConfigureNode: func(node *testcluster.Node) {
		node.Command = append([]string{"env", failpoint.DirectoryVariable + "=" + directory}, node.Command...)
	}})
	return f, func(name failpoint.Name) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, string(name)), nil, 0o600))
	}
}

func TestFullDisksAllowEveryStepThatFreesSpace(t *testing.T) {
	f, setFailpoint := startFixtureWithDiskLimit(t)
	const path = "/v1/repos/team/app"
	repository, keptTip := f.createWithLargePack("team/app")
	workTree := testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote())
	workTree.CommitFile("kept", testcluster.GenerateBytes(3, 4<<20)) // The collection has to write a file.
	workTree.RunGit("push")
	droppedTip := workTree.CommitFile("dropped", testcluster.GenerateBytes(2, 2<<20))
	workTree.RunGit("push", "origin", "HEAD:refs/heads/first", "HEAD:refs/heads/second")
	f.createWithLargePack("other/deleted")
	f.Nodes[0].DeleteRepository("other/deleted")
	token := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite})

	setFailpoint(failpoint.LowDiskSpace)
	testcluster.WaitUntil(t, func() error {
		if response := f.Nodes[0].Send("PUT", path+"/refs/tags/probe", api.RefRequest{Target: keptTip}); response.StatusCode != http.StatusTooManyRequests {
			_ = f.Nodes[0].Send("DELETE", path+"/refs/tags/probe?expected_id="+keptTip, nil)
			return response
		}
		return nil
	})
	_, err := workTree.TryGit("push", "origin", "HEAD:refs/heads/third")
	require.ErrorContains(t, err, "429")

	workTree.RunGit("push", "origin", ":first")
	f.requireStatus(204, f.AdminToken, "DELETE", path+"/refs/heads%2Fsecond?expected_id="+droppedTip, nil)
	f.requireStatus(200, f.AdminToken, "POST", path+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow})
	f.requireStatus(404, f.AdminToken, "GET", path+"/commits/"+droppedTip, nil)
	testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote()).RunGit("fsck", "--full")
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/tokens/"+token.ID, nil)
	f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/other/deleted/restore", nil)

	cli := f.newCommandLine()
	cli.runCommand("repo", "delete", "other/deleted")
	require.Len(t, runJSON[[]api.Repository](cli, "repo", "list"), 1)
	cli.runCommand("repo", "usage", "other")
	records := f.Nodes[0].ListAuditRecords("other")
	deletion := records[len(records)-1]
	cli.runCommand("repo", "delete", deletion.Repo, "--id", deletion.RepoID, "--purge")
	cli.runCommand("repo", "delete", "--namespace", "team", "--purge")
	f.waitUntilCollected("other")
	f.waitUntilCollected("team")
}

func TestSmallPushesContinueWhileDisksRefuseLargeOnes(t *testing.T) {
	f, setFailpoint := startFixtureWithDiskLimit(t)
	_, tip := f.createWithReadme("team/app")
	setFailpoint(failpoint.ScarceDiskSpace)
	for index := range uint64(320) { // Their inline packs exceed the 12 MiB at which pushes wait for a compaction.
		content := base64.StdEncoding.EncodeToString(testcluster.GenerateBytes(index, 44<<10))
		tip = f.createCommit("team/app", newCommitRequest("main", tip, "data", content))
	}
}

func TestArchivesStayWithinTheCache(t *testing.T) {
	const cacheBytes = 8 << 20
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--cache-bytes=8MiB"}})
	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("large", testcluster.GenerateBytes(1, 3<<20))
	repository := f.Nodes[0].CreateRepository("team/app")
	workTree.RunGit("push", repository.GetAuthenticatedRemote(), "main")
	for index := range 6 {
		require.Greater(t, len(f.getContent(fmt.Sprintf("/archive?prefix=%d/", index))), 3<<20)
	}
	paths, err := filepath.Glob(filepath.Join(f.Nodes[0].DataDirectory, "cache", "files", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	require.LessOrEqual(t, len(paths), cacheBytes/(3<<20))
}

func TestNewRepositoriesLeaveSpaceForTheirDatabases(t *testing.T) {
	f, setFailpoint := startFixtureWithDiskLimit(t, "--checkpoint-bytes=512MiB")
	setFailpoint(failpoint.ScarceDiskSpace)
	var err error
	for index := 0; err == nil; index++ {
		require.Less(t, index, 2048, "the databases of 512 repositories take the 8 MiB above the watermark of writes")
		name := fmt.Sprint("team/app-", index)
		if err = f.Nodes[0].TryCall("POST", "/v1/repos", api.CreateRequest{Name: name}, nil); err == nil {
			err = f.Nodes[0].TryCall("POST", "/v1/repos/"+name+"/commits", newCommitRequest("main", "", "a", "a"), nil)
		}
	}
	require.ErrorContains(t, err, "nearly full")
	f.newCommandLine().runCommand("repo", "delete", "--namespace", "team", "--purge")
	testcluster.WaitUntil(t, func() error {
		return f.Nodes[0].TryCall("POST", "/v1/repos", api.CreateRequest{Name: "other/app"}, nil)
	})
}

func TestPurgeFreesTheDatabaseOnABusyFullNode(t *testing.T) {
	f, setFailpoint := startFixtureWithDiskLimit(t)
	setFailpoint(failpoint.ScarceDiskSpace)
	f.Nodes[0].CreateRepository("team/purged") // The checkpoint after this purge creates the database of the next repository.
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/purged?purge=true", nil)
	purged, _ := f.createWithReadme("team/purged")
	_, tip := f.createWithReadme("team/busy")
	countDatabases := func() int {
		paths, err := filepath.Glob(filepath.Join(f.Nodes[0].DataDirectory, "repos", "*", purged.ID+".db"))
		require.NoError(t, err)
		return len(paths)
	}
	testcluster.WaitUntil(t, func() error {
		if countDatabases() == 0 {
			return errors.New("the repository has no database yet")
		}
		return nil
	})
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/purged?purge=true", nil)
	testcluster.WaitUntil(t, func() error {
		tip = f.createCommit("team/busy", newCommitRequest("main", tip, "tip", tip)) // An idle node would checkpoint anyway.
		if countDatabases() > 0 {
			return errors.New("the database exists")
		}
		return nil
	})
}

// Git discards the body of a failed POST.
func TestKnownIssue_gitPrintsNoReasonOnFullDisks(t *testing.T) {
	f, setFailpoint := startFixtureWithDiskLimit(t)
	repository, tip := f.createWithReadme("team/app")
	workTree := testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote())
	setFailpoint(failpoint.LowDiskSpace)
	var pushErr error
	index := 0
	testcluster.WaitUntil(t, func() error {
		index++
		response := f.Nodes[0].Send("PUT", fmt.Sprint("/v1/repos/team/app/refs/tags/probe-", index), api.RefRequest{Target: tip})
		if response.StatusCode != http.StatusTooManyRequests || !strings.Contains(string(response.Body), "nearly full") {
			return response
		}
		if _, pushErr = workTree.TryGit("push", "origin", fmt.Sprint("HEAD:refs/heads/topic-", index)); pushErr == nil {
			return errors.New("the push was applied")
		}
		return nil
	})
	knownbug.ExpectFailure(t, "git prints no reason for its 429 on full disks", func(t require.TestingT) { require.ErrorContains(t, pushErr, "nearly full") })
}
