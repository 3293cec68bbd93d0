package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestUpgrade_knownIssueUnidentifiedCopiesCountAgainstTheQuota(t *testing.T) {
	t.Parallel()
	const forkCount, maxBytes = 18, 50_000
	d := startSingleNode(t, testcluster.Version2Release)
	// The last fork flattens the returned repository, which copies what fill has written to its parent.
	buildChain := func(namespace string, fill func(*repository)) *repository {
		chain := []*repository{d.createRepository(namespace+"/chain-0", "sha1")}
		for level := range forkCount {
			d.pushCommit(chain[level], 10)
			if level == forkCount-2 {
				fill(chain[level])
			}
			chain = append(chain, d.forkRepository(chain[level], api.ForkRequest{Name: fmt.Sprint(namespace, "/chain-", level+1)}))
		}
		return chain[forkCount-1]
	}
	withRefs := buildChain("refs", func(parent *repository) {
		for index := range 250 {
			parent.RunGit("tag", fmt.Sprintf("%0200d", index))
		}
		parent.RunGit("push", "--quiet", "--tags", d.node.GetRemote(parent.Name))
	})
	collected := buildChain("objects", func(parent *repository) { d.pushCommit(parent, 2*maxBytes) })
	d.pushCommit(collected, 10)
	d.rewindMain(collected)
	d.restartWithExecutable(testcluster.GetReleasedExecutable(t, testcluster.Version3Release), d.cluster.Nodes...)
	testcluster.WaitUntil(t, func() error { // A collection needs cluster version 3.
		response := d.node.Send(http.MethodPost, "/v1/repos/"+collected.Name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow})
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the prune of %s has the status %d, expected 200", collected.Name, response.StatusCode)
		}
		return nil
	})
	restartWithCurrentBinary(d)

	for _, flattened := range []*repository{withRefs, collected} {
		d.node.Call(http.MethodPatch, "/v1/repos/"+flattened.Name, map[string]int{"max_bytes": maxBytes}, nil)
		flattened.CommitFile("small", nil)
		_, err := flattened.TryGit("push", d.node.GetRemote(flattened.Name), "main")
		knownbug.ExpectFailure(t, "copies of 679e562 that no record identifies count against the quota", func(t require.TestingT) { require.NoError(t, err) })
		require.ErrorContains(t, err, "quota exceeded", flattened.Name)
	}
}
