package largepush

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/test/testcluster"
)

const blobSize = 8 << 20

func encodeBlobPush() (body []byte, id object.ID) {
	var builder gittest.PackBuilder
	id = builder.AddObject(object.TypeBlob, testcluster.GenerateBytes(1, blobSize))
	for number := range 200 { // These make the index a file.
		builder.AddObject(object.TypeBlob, fmt.Append(nil, number))
	}
	return encodePush(id, builder.Encode()), id
}

// beginPush sends the first half of body and returns once every node has stored a part of
// it. The channel delivers the report, or the text of the error.
func beginPush(t *testing.T, cluster *testcluster.Cluster, gateway *testcluster.Node, body []byte) (*io.PipeWriter, <-chan string) {
	reader, writer := io.Pipe()
	reports := make(chan string, 1)
	go func() {
		report, err := sendPush(t.Context(), gateway, repositoryName, reader)
		if err != nil {
			report = err.Error()
		}
		reports <- report
	}()
	_, err := writer.Write(body[:len(body)/2])
	require.NoError(t, err)
	waitForStoredBytes(t, cluster, blobSize/4, math.MaxInt64)
	return writer, reports
}

func TestRejectedAndAbandonedPushes_applyNothingAndLeaveNoFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	node := cluster.Nodes[0]
	node.CreateRepository(repositoryName)
	body, id := encodeBlobPush()

	stalled, reports := beginPush(t, cluster, node, body)
	defer stalled.Close()
	disconnected, _ := beginPush(t, cluster, node, body)
	disconnected.CloseWithError(errors.New("client disconnected"))

	for _, rejected := range []struct {
		reason string
		body   []byte
	}{
		{"truncated", body[:blobSize/2]},
		{"checksum is truncated", body[:len(body)-1]},
		{"inflated size", encodePush(id, gittest.EncodeDeltaBomb(make([]byte, 1<<20)))},
		{"inflated size", encodePush(id, gittest.EncodeDeltaBomb(testcluster.GenerateBytes(2, 1<<20)))},
	} {
		report, err := sendPush(t.Context(), node, repositoryName, bytes.NewReader(rejected.body))
		require.NoError(t, err)
		require.Contains(t, report, rejected.reason)
		require.Contains(t, report, "ng refs/tags/pushed")
	}
	require.NotContains(t, <-reports, "ok refs/tags/pushed")
	require.Empty(t, cloneAndListRefs(t, cluster.Nodes[1], repositoryName))
	waitForStoredBytes(t, cluster, 0, 0)
	requireNoWorkerCrash(t, cluster)
}

func TestPushOverLimit_showsReasonInGitOutput(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	node.CreateRepository(repositoryName)
	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("message", bytes.Repeat([]byte("line\n"), pack.MaxMetadataBytes/5+1))
	workTree.CommitFile("data", testcluster.GenerateBytes(1, blobSize))
	workTree.RunGit("commit", "--quiet", "--amend", "--file=message")
	_, err := workTree.TryGit("push", node.GetRemote(repositoryName), "main")
	require.ErrorContains(t, err, "limit exceeded: commit, tree or tag size in bytes")
}
