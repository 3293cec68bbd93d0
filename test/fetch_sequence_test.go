package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// TestDifferential_fetchSequences runs many fetches on each of several clones that start shallow. Large pushes
// make the server derive packs, and the small ones between them repeat their changes on other branches.
func TestDifferential_fetchSequences(t *testing.T) {
	const cloneCount, fetchCount = 4, 5
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for seed := range *differentialSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			run := newDifferentialRun(t, cluster, seed)
			for range cloneCount {
				run.history.writeCommit("main", []*historyCommit{run.history.branches["main"]}, chooseElement(run.random, 3, 500, 500))
				run.history.extend(chooseElement(run.random, 3, 30))
				run.push()
				clientCount := len(run.clients)
				run.cloneWithOptions(fmt.Sprint("--depth=", chooseElement(run.random, 1, 1, 1, 4)),
					chooseElement(run.random, "", "", "", "", "--filter=blob:none", "--filter=blob:limit=700"), chooseElement(run.random, "", "--no-single-branch"))
				pair := run.clients[clientCount]
				for count := 0; count < fetchCount && slices.Contains(run.clients, pair); count++ {
					chooseElement(run.random, run.extend, run.extend, run.extend, run.fork, func() {})()
					run.fetchInto(pair)
				}
			}
		})
	}
}

// tracedClient is a client whose received packs are recorded.
type tracedClient struct {
	*testcluster.WorkTree
	packFile string
	// objects holds those of the packs that decodePacks has read.
	objects map[object.ID]gittest.Object
}

func newTracedClient(t *testing.T) *tracedClient {
	client := &tracedClient{testcluster.NewEmptyDirectory(t), filepath.Join(t.TempDir(), "received.pack"), map[object.ID]gittest.Object{}}
	client.Environment = []string{"GIT_TRACE_PACKFILE=" + client.packFile}
	require.NoError(t, os.WriteFile(client.packFile, nil, 0o600))
	return client
}

// takeNewPacks returns the concatenation of the packs since its last call.
func (c *tracedClient) takeNewPacks(t *testing.T) []byte {
	data, err := os.ReadFile(c.packFile)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(c.packFile, 0))
	return data
}

// decodePacks checks the structure of each pack in data. It returns the number of objects that the client already had.
func (c *tracedClient) decodePacks(t *testing.T, format object.Format, data []byte) (redundantCount int) {
	for len(data) > 0 {
		var received map[object.ID]gittest.Object
		received, data = gittest.DecodePack(t, format, data, func(id object.ID) (gittest.Object, bool) {
			base, found := c.objects[id]
			return base, found
		})
		redundantCount += len(c.objects) + len(received)
		maps.Copy(c.objects, received)
		redundantCount -= len(c.objects)
	}
	return redundantCount
}
