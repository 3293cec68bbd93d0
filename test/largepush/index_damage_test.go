package largepush

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestDamagedIndex_neverReturnsAnotherObject(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	source := testcluster.NewWorkTree(t)
	for number := range 300 { // These make the index a file.
		require.NoError(t, os.WriteFile(fmt.Sprint(source.Directory, "/file-", number), fmt.Append(nil, number), 0o600))
	}
	source.RunGit("add", ".")
	source.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	owner := cluster.GetOwner(repositoryName)
	source.RunGit("push", owner.GetRemote(repositoryName), "main")
	waitForOnePack(t, cluster)
	requireFile := func() {
		response := owner.Send(http.MethodGet, "/v1/repos/"+repositoryName+"/raw?ref=main&path=file-1", nil)
		require.Equal(t, "1", string(response.Body))
	}
	requireFile()

	// Exchanging two ids gives each the offset of the other.
	first, _ := hex.DecodeString(source.RunGit("rev-parse", "main:file-1"))
	second, _ := hex.DecodeString(source.RunGit("rev-parse", "main:file-2"))
	damagedCount := 0
	for _, path := range listExtentPaths(owner) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if !bytes.HasPrefix(content, []byte("GFIX")) {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		// A lookup row is a position and the first four bytes of the id, both little-endian.
		findRow := func(id []byte) int { return bytes.LastIndex(content, []byte{id[3], id[2], id[1], id[0]}) - 4 }
		for _, pair := range [][2][]byte{{first, second}, {second, first}} {
			_, err = file.WriteAt(pair[1], int64(bytes.Index(content, pair[0])))
			require.NoError(t, err)
			_, err = file.WriteAt(content[findRow(pair[1]):][:4], int64(findRow(pair[0])))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		damagedCount++
	}
	require.Equal(t, 1, damagedCount)
	requireFile()

	log, err := os.ReadFile(owner.LogPath)
	require.NoError(t, err)
	require.NotRegexp(t, `(?m)^\d{4}/`, string(log), "the exiting worker used the default log format instead of --log-format")
}
