package product

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestFetch_keepalivePassesNginx(t *testing.T) {
	t.Parallel()
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Planning))
	cluster := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	node, source := cluster.Nodes[0], gittest.NewRepository(t, object.SHA1)
	source.AddCommits(5, 100, 400)
	source.RunGit("push", "--mirror", node.GetRemote(node.CreateRepository("team/app").Name))
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	defer os.Remove(holdPath)

	body := pktline.AppendLine(pktline.AppendLine(nil, "want ", source.RunGit("rev-parse", "main"), " side-band-64k ofs-delta"), "deepen 1")
	body = pktline.AppendLine(pktline.AppendFlush(body), "done")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	url := "http://" + testcluster.StartNginx(t, getAddress(node), "") + "/team/app.git/git-upload-pack"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	start, err := bufio.NewReader(response.Body).ReadString(byte(pktline.DataBand))
	require.NoError(t, err)
	require.Contains(t, start, pktline.KeepalivePacket)
}
