package upgrade

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestLaterFormatVersion_fileIsReportedAndKept(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{smallLogFlag}})
	d := newDataSet(t, cluster)
	stored := d.createRepository("team/app", "sha1")
	d.pushCommit(stored, largePushBytes)
	d.waitWithCheckpoints(func() error {
		if len(d.listDatabaseSizes(stored)) < len(cluster.Nodes) {
			return errors.New("a replica has no database yet")
		}
		return nil
	})
	cluster.WaitUntilBalanced()
	owner := cluster.GetOwner(stored.Name)

	// The version of a database is at offset 63, and that of an extent is its last byte.
	for subdirectory, getOffset := range map[string]func(size int64) int64{
		"repos": func(int64) int64 { return 63 }, "blobs": func(size int64) int64 { return size - 1 },
	} {
		cluster.KillAll()
		contents := map[string][]byte{}
		for path, size := range owner.ListFiles(subdirectory) {
			if subdirectory == "repos" && !strings.HasSuffix(path, stored.ID+".db") {
				continue
			}
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[getOffset(size)], contents[path] = 99, content
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		require.NotEmpty(t, contents)
		cluster.StartAll()
		testcluster.WaitUntil(t, func() error {
			response := owner.Send(http.MethodGet, "/v1/repos/team/app/commits/main", nil)
			if !bytes.Contains(append(response.Body, owner.ReadLogTail()...), []byte(owner.DataDirectory+"/"+subdirectory)) {
				return errors.New("neither the response nor the log names the file")
			}
			require.Contains(t, string(response.Body)+owner.ReadLogTail(), "has format version 99")
			return nil
		})

		cluster.KillAll()
		for path, expected := range contents {
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "%s was changed", path)
			require.NoError(t, os.Remove(path))
		}
		cluster.StartAll()
		cluster.WaitUntilBalanced()
		d.verify(owner)
	}
}
