package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

	expected := regexp.MustCompile(fmt.Sprintf(`git-receive-pack status=200 .* repository=team/slow shard=%d stages="(.*)" token_id=\w+`, model.FindShard(repository.Name, 8)))
	var match []string
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(gateway.LogPath)
		match = expected.FindStringSubmatch(string(log))
		if match == nil {
			return fmt.Errorf("the log does not match %s: %w", expected, err)
		}
		return nil
	})
	require.Contains(t, match[1], "call:"+owner.ID+"=")
	require.Contains(t, match[1], "write=")
}
