package largepush

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// encodeDeltaPush returns a push of one commit, whose only file is a delta on a blob that nothing references.
// Both are too large for a worker's heap.
func encodeDeltaPush() (body, content []byte) {
	const suffix = "last line\n"
	base := bytes.Repeat([]byte("a line of the large file\n"), 360_000)
	content = slices.Concat(base, []byte(suffix))
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, base)
	builder.AddOffsetDelta(gittest.EncodeDelta(len(base), 1, suffix))
	blob := gittest.ComputeID(object.TypeBlob, content)
	commit := builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)))
	return encodePush(commit, builder.Encode()), content
}

func TestLostSpillPage_isNeverStoredOrSent(t *testing.T) {
	t.Parallel()
	failpointPath := filepath.Join(t.TempDir(), string(failpoint.LostSpillPage))
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(failpointPath))
	}}).Nodes[0]
	const repositoryPath, otherName = "/v1/repos/" + repositoryName, "team/other"
	node.CreateRepository(repositoryName)
	node.CreateRepository(otherName)
	push, content := encodeDeltaPush()
	requireAcceptedPush := func(name string) {
		report, err := sendPush(t.Context(), node, name, bytes.NewReader(push))
		require.NoError(t, err)
		require.Contains(t, report, "ok refs/tags/pushed")
	}
	requireAcceptedPush(repositoryName)

	require.NoError(t, os.WriteFile(failpointPath, nil, 0o600))
	t.Run("fault", func(t *testing.T) {
		for _, path := range []string{"raw?ref=pushed&path=file", "search?ref=pushed&q=last", "archive?ref=pushed"} {
			t.Run(strings.Split(path, "?")[0], func(t *testing.T) {
				t.Parallel()
				// An error means that the response was aborted.
				if response, err := node.TrySend(http.MethodGet, repositoryPath+"/"+path, nil, nil); err == nil {
					require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%.200s", response.Body)
				}
			})
		}
		t.Run("push", func(t *testing.T) {
			t.Parallel()
			report, err := sendPush(t.Context(), node, otherName, bytes.NewReader(push))
			require.NoError(t, err)
			require.Contains(t, report, "is unavailable")
			require.NotContains(t, report, "unpack ")
		})
		t.Run("clone", func(t *testing.T) {
			t.Parallel()
			_, err := testcluster.NewEmptyDirectory(t).TryGit("clone", "--mirror", node.GetRemote(repositoryName), ".")
			require.ErrorContains(t, err, "is unavailable")
		})
		t.Run("gc", func(t *testing.T) {
			t.Parallel()
			response := node.Send(http.MethodPost, repositoryPath+"/gc", map[string]string{"prune": "now"})
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%s", response.Body)
		})
	})
	require.NoError(t, os.Remove(failpointPath))

	var collected map[string]any
	node.Call(http.MethodPost, repositoryPath+"/gc", map[string]string{"prune": "now"}, &collected)
	require.True(t, bytes.Equal(content, node.Send(http.MethodGet, repositoryPath+"/raw?ref=pushed&path=file", nil).Body))
	require.Contains(t, cloneAndListRefs(t, node, repositoryName), "refs/tags/pushed")
	requireAcceptedPush(otherName)
}
