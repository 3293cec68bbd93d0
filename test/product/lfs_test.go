package product

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestLFSRequest_getsAnLFSError(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	for _, path := range []string{"/team/app.git/info/lfs/objects/batch", "/team/app/info/lfs/locks/verify"} {
		response := f.sendRequest("", "POST", path, map[string]string{"operation": "download"})
		require.Equal(t, 501, response.StatusCode)
		require.Equal(t, "application/vnd.git-lfs+json", response.Header.Get("Content-Type"))
		require.Contains(t, decodeJSON[map[string]string](t, response.Body)["message"], "Git LFS is not supported")
	}
	f.Nodes[0].CreateRepository("info/lfs")
	f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/info/lfs/refs", nil)
}
