package upgrade

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// version4Scenarios send the requests whose log entries or rows cluster version 4 has changed.
var version4Scenarios = []scenario{
	writeForkBranch, writeChargedRecords, writeLandedCommit, writePurgedFeed, writeCollectedGap, writeForwardedLanding, writeDroppedTarget, writeFeedDelivery,
	writeConditionalDeletions, writeSelfProtection, writeCopiedMerge, writeExpectedID,
}

func (d *dataSet) pruneNow(target *repository) (result api.GarbageCollection) {
	d.node.Call(http.MethodPost, "/v1/repos/"+target.Name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
	return result
}

// writeForkBranch covers key FB of a repository's state.
func writeForkBranch(d *dataSet, namespace string) {
	const newBranch = "topic/101"
	fork := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/new-default"})
	d.node.Call(http.MethodPatch, "/v1/repos/"+fork.Name, api.UpdateRequest{DefaultBranch: new(newBranch)}, nil)
	expectedBase := fork.RunGit("rev-parse", "main")
	d.checks = append(d.checks, func(node *testcluster.Node) {
		var comparison api.Comparison
		node.Call(http.MethodGet, "/v1/repos/"+fork.Name+"/compare?head=main", nil, &comparison)
		require.Equal(d.t, expectedBase, comparison.Base, "the fork point of %s", fork.Name)
	})
}

// writeChargedRecords writes with a repository token. It covers table y, and the command keys tk, m and ps.
func writeChargedRecords(d *dataSet, namespace string) {
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/charged"})
	remote, input := d.node.WithToken(target.Token).GetRemote(target.Name), newCommitRequest("main")
	input.ExpectedParent = target.RunGit("rev-parse", "main")
	d.recordResponse(http.StatusCreated, request{method: http.MethodPost, path: "/v1/repos/" + target.Name + "/commits", token: target.Token, idempotencyKey: "commit", body: input})
	target.RunGit("pull", "--ff-only", remote, "main")
	for _, refspec := range []string{"main:first", ":first", "main:second", ":second"} {
		target.RunGit("push", remote, refspec)
	}
}

// conflictingPath occurs in no write result but that of a rejected landing.
const conflictingPath = "landed-file"

// writeForwardedLanding covers tables L and Y, key ai of an advertisement call, and key pr of a rejected landing.
func writeForwardedLanding(d *dataSet, namespace string) {
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/forwarded"})
	target.CommitFile(conflictingPath, nil)
	const forwardingOption = "http.extraHeader=X-Forwarded-For: 192.0.2.1"
	remote := d.node.GetRemote(target.Name)
	target.RunGit("-c", forwardingOption, "push", remote, "main:refs/land/main")

	// These three landings have a row, but no ref event.
	target.RunGit("push", remote, "main:refs/land/main")
	target.RunGit("push", d.node.WithToken(target.Token).GetRemote(target.Name), "main:refs/land/main")
	target.RunGit("checkout", "--detach", "main~")
	conflicting := target.CommitFile(conflictingPath, []byte("conflicting content"))
	target.RunGit("checkout", "main")
	_, err := target.TryGit("-c", forwardingOption, "push", remote, conflicting+":refs/land/main")
	require.ErrorContains(d.t, err, "CONFLICT in "+conflictingPath)
}

// writeExpectedID covers key x of an idempotency record.
func writeExpectedID(d *dataSet, namespace string) {
	target := d.node.CreateRepository(namespace + "/deleted-by-id")
	requireStatus := func(node *testcluster.Node, id string, expectedStatus int) {
		header := http.Header{api.IdempotencyKeyHeader: {target.Name}, api.RepositoryIDHeader: {id}}
		response, err := node.TrySend(http.MethodDelete, "/v1/repos/"+target.Name, nil, header)
		require.NoError(d.t, err)
		require.Equal(d.t, expectedStatus, response.StatusCode, "id %s through %s: %s", id, node.ID, response.Body)
	}
	requireStatus(d.node, target.ID, http.StatusNoContent)
	otherID := d.repositories["stored/small"].ID
	d.checks = append(d.checks, func(node *testcluster.Node) {
		requireStatus(node, target.ID, http.StatusNoContent)
		requireStatus(node, otherID, http.StatusConflict)
	})
}

// writeDroppedTarget covers the negative rows of table events.
func writeDroppedTarget(d *dataSet, namespace string) {
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/rewound"})
	d.pushCommit(target, smallPushBytes)
	d.rewindMain(target)
}

// writeLandedCommit covers key d of a landing. Its request is repeated after the commit was removed.
func writeLandedCommit(d *dataSet, namespace string) {
	target, input := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/landed"}), newCommitRequest("main")
	input.Land = true
	d.recordResponse(http.StatusCreated, request{method: http.MethodPost, path: "/v1/repos/" + target.Name + "/commits", idempotencyKey: namespace + "-landing", body: input})
	d.pushRefs(target)
	require.Positive(d.t, d.pruneNow(target).RemovedObjects)
}

func (d *dataSet) openFeed(url string) io.ReadCloser {
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	d.t.Cleanup(cancel)
	feedRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	require.NoError(d.t, err)
	feedRequest.Header.Set("Authorization", "Bearer "+d.cluster.AdminToken)
	response, err := http.DefaultClient.Do(feedRequest)
	require.NoError(d.t, err)
	require.Equal(d.t, http.StatusOK, response.StatusCode)
	return response.Body
}

// writeFeedDelivery covers table D, to which the first subscriber of a namespace feed adds a row.
func writeFeedDelivery(d *dataSet, namespace string) {
	require.NoError(d.t, d.openFeed(d.node.URL+"/v1/namespaces/"+namespace+"/events").Close())
}

// writePurgedFeed covers table z and key c of a feed event. The feed's gateway is paused until the repository is purged.
func writePurgedFeed(d *dataSet, namespace string) {
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/purged"})
	gateway := d.listOtherNodes(d.node, d.cluster.GetOwner(target.Name))[0]
	pushAndPurge := func() []string {
		commits := []string{d.pushCommit(target, smallPushBytes), d.pushCommit(target, smallPushBytes)}
		d.rewindMain(target)
		d.pruneNow(target) // This effect has no event.
		commits = append(commits, d.pushCommit(target, smallPushBytes))
		d.node.Call(http.MethodDelete, "/v1/repos/"+target.Name+"?purge=true", nil, nil)
		delete(d.repositories, target.Name)
		return commits
	}
	feed := d.openFeed(gateway.URL + "/v1/repos/" + target.Name + "/events")
	defer feed.Close()
	gateway.Pause()
	commits := pushAndPurge()
	gateway.Resume()
	events, err := io.ReadAll(feed)
	require.NoError(d.t, err)
	for _, commit := range commits {
		require.Contains(d.t, string(events), fmt.Sprintf(`"new":%q`, commit))
	}
	d.cluster.WaitUntilBalanced()
}

// writeCollectedGap covers key g of the collected versions, and key EC. The second fork inherits no removed commit.
func writeCollectedGap(d *dataSet, namespace string) {
	parent := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/pruned-twice"})
	d.pushCommit(parent, smallPushBytes)
	retaining := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/before-gap"})
	d.rewindMain(parent)
	d.pruneNow(parent)
	d.forkRepository(parent, api.ForkRequest{Name: namespace + "/in-gap"})
	d.pushCommit(parent, smallPushBytes)
	d.rewindMain(parent)
	names := d.pruneNow(parent).RetainingForkNames
	require.Equal(d.t, []string{retaining.Name}, names)
}

// writeCopiedMerge covers key RI of a repository, and key r of a collection.
func writeCopiedMerge(d *dataSet, namespace string) {
	parent := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/merged-and-pruned"})
	fork := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/with-copies"})
	d.pushCommit(parent, smallPushBytes)
	d.node.Call(http.MethodPost, "/v1/repos/"+fork.Name+"/merges", api.MergeRequest{SourceRepo: parent.Name, SourceRef: "main", Strategy: api.StrategyMerge}, nil)
	fork.RunGit("pull", "--ff-only", d.node.GetRemote(fork.Name), "main")
	d.rewindMain(parent)
	require.Equal(d.t, 1, d.pruneNow(parent).RetainingForks)
}

// writeConditionalDeletions covers the command keys uw and sp.
func writeConditionalDeletions(d *dataSet, namespace string) {
	namespace += "-deleted"
	unwritten, written := d.node.CreateRepository(namespace+"/unwritten"), d.node.CreateRepository(namespace+"/written")
	d.node.Call(http.MethodPost, "/v1/repos/"+written.Name+"/commits", newCommitRequest("main"), nil)
	for name, expectedStatus := range map[string]int{unwritten.Name: http.StatusNoContent, written.Name: http.StatusConflict} {
		require.Equal(d.t, expectedStatus, d.node.Send(http.MethodDelete, "/v1/repos/"+name+"?if_unwritten=true", nil).StatusCode, name)
	}
	d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/protected", ReadOnly: true})
	d.node.Call(http.MethodDelete, "/v1/namespaces/"+namespace, nil, nil)
	d.recordResponse(http.StatusNotFound, request{method: http.MethodGet, path: "/v1/repos/" + written.Name})
}

// writeSelfProtection covers key SP of a repository. The admin token adds a protection to that of a repository token, and removes it.
func writeSelfProtection(d *dataSet, namespace string) {
	namespace += "-self-protected"
	parent, forkName := d.node.ForkRepository("stored/small", namespace+"/parent"), namespace+"/fork"
	d.node.WithToken(parent.Token).Call(http.MethodPost, "/v1/repos/"+parent.Name+"/forks", api.ForkRequest{Name: forkName, DenyForcePush: true}, nil)
	for _, isReadOnly := range []bool{true, false} {
		d.node.Call(http.MethodPatch, "/v1/repos/"+forkName, api.UpdateRequest{ReadOnly: &isReadOnly}, nil)
	}
	d.node.Call(http.MethodDelete, "/v1/namespaces/"+namespace, nil, nil)
	d.recordResponse(http.StatusNotFound, request{method: http.MethodGet, path: "/v1/repos/" + forkName})
}
