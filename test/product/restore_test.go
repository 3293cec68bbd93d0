package product

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// createWithLargePack returns a new repository whose pack is a file, and its only commit.
func (f *fixture) createWithLargePack(name string) (repository api.Repository, commitID string) {
	repository = f.Nodes[0].CreateRepository(name)
	workTree := testcluster.NewWorkTree(f.t)
	commitID = workTree.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	workTree.RunGit("push", repository.GetAuthenticatedRemote(), "main")
	return repository, commitID
}

func (f *fixture) waitUntilAbsent(name string) {
	testcluster.WaitUntil(f.t, func() error {
		if response := f.GetRunningNode().Send("GET", "/v1/repos/"+name, nil); response.StatusCode != http.StatusNotFound {
			return response
		}
		return nil
	})
}

func (f *fixture) waitUntilCollected(namespace string) {
	testcluster.WaitUntil(f.t, func() error {
		usage, err := f.admin.GetNamespaceUsage(f.t.Context(), namespace)
		if err == nil && usage.DiskBytes > 0 {
			return fmt.Errorf("the usage is %+v", usage)
		}
		return err
	})
}

func TestRestoreReturnsNewestDeletedRepository(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--restore-window=1h"}})
	const path = "/v1/repos/team/app"
	_, inherited := f.createWithLargePack("team/base")
	older := f.Nodes[0].ForkRepository("team/base", "team/app")
	cursor := decodeJSON[api.RefList](t, f.getContent("/refs")).EventCursor
	tip := f.createCommit("team/app", newCommitRequest("main", inherited, "a", "a"))
	f.requireStatus(200, f.AdminToken, "PATCH", path, api.UpdateRequest{TTLSeconds: new(int64(1)), Labels: map[string]string{"run": "1"}})
	f.waitUntilAbsent("team/app")
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/base?purge=true", nil)
	f.requireStatus(404, f.AdminToken, "POST", "/v1/repos/team/base/restore", nil)

	newer, _ := f.createWithReadme("team/app")
	f.requireStatus(409, f.AdminToken, "POST", path+"/restore", nil)
	f.requireStatus(204, newer.Token, "DELETE", path, nil)
	f.KillAll()
	f.StartAll()
	for range 2 {
		restored := decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "POST", path+"/restore", api.RestoreRequest{TTLSeconds: 600}, api.IdempotencyKeyHeader, "key"))
		require.Equal(t, newer.ID, restored.ID)
		require.NotNil(t, restored.ExpiresAt)
	}
	cli := f.newCommandLine()
	cli.runCommand("repo", "delete", "team/app")
	cli.runCommand("repo", "delete", "team/app", "--purge")

	restored := runJSON[api.Repository](cli, "repo", "restore", "team/app")
	require.Equal(t, older.ID, restored.ID)
	require.Nil(t, restored.ExpiresAt)
	require.Len(t, runJSON[[]api.Repository](cli, "repo", "list", "--label=run=1"), 1)
	clone := testcluster.CloneWorkTree(t, older.GetAuthenticatedRemote())
	clone.RunGit("fsck", "--full")
	require.Equal(t, tip, clone.RunGit("rev-parse", "HEAD"))
	for event, err := range f.admin.WatchRefs(t.Context(), "team/app", cursor) {
		require.NoError(t, err)
		require.EqualValues(t, tip, event.Updates[0].New)
		break
	}
	clone.CommitFile("b", []byte("b"))
	clone.RunGit("push")
}

func TestRestoreWindowEnds(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--restore-window=1s"}})
	f.createWithLargePack("team/app")
	f.Nodes[0].DeleteRepository("team/app")
	f.waitUntilCollected("team")
	f.requireStatus(404, f.AdminToken, "POST", "/v1/repos/team/app/restore", nil)
}

func TestRestoreWindowDoesNotEndEarlyOnAFullDisk(t *testing.T) {
	const restoreWindow = 10 * time.Second
	directories := map[string]string{}
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--restore-window=" + restoreWindow.String()}, ConfigureNode: func(node *testcluster.Node) {
		directories[node.ID] = t.TempDir()
		node.Command = append([]string{"env", failpoint.DirectoryVariable + "=" + directories[node.ID]}, node.Command...)
	}})
	f.createWithLargePack("team/app")
	live, _ := f.createWithReadme("other/live")
	follower := f.Nodes[(f.GetOwner("team/app").Index+1)%len(f.Nodes)]
	require.NoError(t, os.WriteFile(filepath.Join(directories[follower.ID], string(failpoint.LowDiskSpace)), nil, 0o600))
	deletedAt := time.Now()
	f.Nodes[0].DeleteRepository("team/app")
	f.waitUntilCollected("team")
	require.GreaterOrEqual(t, time.Since(deletedAt), restoreWindow)
	f.requireStatus(404, f.AdminToken, "POST", "/v1/repos/team/app/restore", nil)
	f.requireOwnTokenStatus(200, live)
}
