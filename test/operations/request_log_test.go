package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestRequestLog_namesRepositoryTokenAndStagesOnOwner(t *testing.T) {
	t.Parallel()
	const threshold = 50 * time.Millisecond
	directory := t.TempDir()
	cluster := testcluster.Start(t, testcluster.Options{
		NodeFlags: []string{"--slow-request-threshold=" + threshold.String()},
		ConfigureNode: func(node *testcluster.Node) {
			node.Command = append([]string{"env", failpoint.DirectoryVariable + "=" + directory}, node.Command...)
		},
	})
	repository := cluster.Nodes[0].CreateRepository("team/slow")
	owner := cluster.GetOwner(repository.Name)
	gateway := cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)]
	tree := testcluster.NewWorkTree(t)
	tree.CommitFile("large", testcluster.GenerateBytes(1, 2*model.MaxRowPackBytes))

	held := filepath.Join(directory, string(failpoint.Published))
	require.NoError(t, os.WriteFile(held, nil, 0o600))
	pushed := make(chan error, 1)
	go func() {
		_, err := tree.TryGit("push", testcluster.NewClient(t, gateway.URL, repository.Token).GetRemote(repository.Name), "HEAD:refs/heads/main")
		pushed <- err
	}()
	testcluster.WaitUntil(t, func() error { return os.Remove(held + failpoint.ReachedSuffix) })
	time.Sleep(threshold) // The injected delay.
	require.NoError(t, os.Remove(held))
	require.NoError(t, <-pushed)

	match := waitForLogMatch(t, gateway, fmt.Sprintf(`git-receive-pack status=200 .* repository=team/slow shard=%d stages="(.*)" token_id=\w+`, model.FindShard(repository.Name, 8)))
	require.Contains(t, match[1], "call:"+owner.ID+"=")
	require.Contains(t, match[1], "write=")
}

func TestRequestLog_recordsRejectionsWithStatus200(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{NodeFlags: []string{"--slow-request-threshold=1h"}}).Nodes[0]
	node.Call("POST", "/v1/repos", map[string]any{"name": "team/app", "deny_force_push": true}, nil)
	tree, remote := testcluster.NewWorkTree(t), node.GetRemote("team/app")
	tree.CommitFile("first", nil)
	tree.CommitFile("second", nil)
	tree.RunGit("push", remote, "HEAD~:refs/heads/first", "HEAD:refs/heads/main")

	_, err := tree.TryGit("push", "--atomic", remote, "HEAD:refs/heads/first", "+HEAD~:refs/heads/main")
	require.Error(t, err)
	waitForLogMatch(t, node, `git-receive-pack status=200 .* repository=team/app .* token_id=admin error=non-fast-forward`)

	_, err = tree.TryGit("fetch", remote, strings.Repeat("1", 40))
	require.Error(t, err)
	waitForLogMatch(t, node, `git-upload-pack status=200 .* repository=team/app .* token_id=admin error="upload-pack: not our ref 1{40}"`)
}

// waitForLogMatch returns the first match of pattern in the log of node, followed by its groups.
func waitForLogMatch(t *testing.T, node *testcluster.Node, pattern string) (match []string) {
	t.Helper()
	expected := regexp.MustCompile(pattern)
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(node.LogPath)
		match = expected.FindStringSubmatch(string(log))
		if match == nil {
			return fmt.Errorf("the log does not match %s: %w", expected, err)
		}
		return nil
	})
	return match
}
