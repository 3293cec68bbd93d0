package product

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestMerge_waitsForTheInstallationOfItsSourcePack(t *testing.T) {
	delayPath := filepath.Join(t.TempDir(), string(failpoint.PullInstallation))
	f := startFixtureWithOptions(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(delayPath))
	}})
	require.NoError(t, os.WriteFile(delayPath, []byte("500ms"), 0o600))
	content := make([]byte, 100_000) // Above the size of an inline pack.
	_, err := rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, err)
	for _, strategy := range []string{api.StrategySquash, api.StrategyRebase} {
		target, source := "slow/"+strategy, "slow/"+strategy+"-fork"
		f.createWithLines(target)
		f.getNode(0).Call(http.MethodPost, "/v1/repos/"+target+"/forks", api.ForkRequest{Name: source}, nil)
		f.appendFile(source, "large", content)
		f.appendFile(target, "other", []byte("other\n"))
		require.NoError(t, os.RemoveAll(delayPath+failpoint.ReachedSuffix))
		f.createMerge(target, api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: strategy})
		require.FileExists(t, delayPath+failpoint.ReachedSuffix)
		require.Equal(t, content, f.requireStatus(http.StatusOK, f.AdminToken, "GET", "/v1/repos/"+target+"/raw?ref=main&path=large", nil))
	}
}
