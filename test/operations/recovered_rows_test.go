package operations

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func (d *dataLoss) forkWithToken(parent api.Repository, prefix string, shard model.ShardID) api.Repository {
	return d.gateway.WithToken(parent.Token).ForkRepository(parent.Name, findName(prefix, shard, lossShardCount))
}

func (d *dataLoss) getTokenStatus(repository api.Repository) int {
	return d.gateway.WithToken(repository.Token).Send(http.MethodGet, "/v1/repos/"+repository.Name, nil).StatusCode
}

func (d *dataLoss) waitForRebuiltRows() {
	d.waitForLogLine(fmt.Sprintf(`restored pins.* shard=%d\b`, d.rolledBackShard))
}

func TestForceRecover_keepsDerivedTokensRevocable(t *testing.T) {
	d := startDataLoss(t)
	issuer := d.gateway.CreateRepository(findName("issuer", d.rolledBackShard, lossShardCount))
	d.pushCommit(issuer.Name, 100)
	var derived, grandchild, orphan, orphanChild api.Repository
	d.dropWrites(func() {
		derived = d.forkWithToken(issuer, "derived", d.intactShard)
		grandchild = d.forkWithToken(derived, "grandchild", d.intactShard)
		orphan = d.forkWithToken(d.forkWithToken(issuer, "dropped", d.rolledBackShard), "orphan", d.intactShard)
		orphanChild = d.forkWithToken(orphan, "child", d.intactShard)
	})
	d.recoverAllShards()
	require.Equal(t, http.StatusOK, d.getTokenStatus(derived))
	testcluster.WaitUntil(t, func() error { return d.gateway.TryCall(http.MethodDelete, "/v1/tokens/"+issuer.ID, nil, nil) })
	for _, repository := range []api.Repository{issuer, derived, grandchild} {
		require.Equal(t, http.StatusUnauthorized, d.getTokenStatus(repository), repository.Name)
	}
	d.waitForRebuiltRows()
	for _, repository := range []api.Repository{orphan, orphanChild} {
		require.Equal(t, http.StatusUnauthorized, d.getTokenStatus(repository), repository.Name)
	}
}

// pruneLastCommit removes tip from name, and returns retaining_forks.
func (d *dataLoss) pruneLastCommit(name, tip, previous string) int {
	d.gateway.Call(http.MethodPut, "/v1/repos/"+name+"/refs/heads/main", map[string]string{"target": previous, "expected_id": tip}, nil)
	var result api.GarbageCollection
	d.gateway.Call(http.MethodPost, "/v1/repos/"+name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
	require.Positive(d.t, result.RemovedObjects)
	return result.RetainingForks
}

// findShardWithoutSurvivor returns a shard that keeps three replicas during dropWrites, which a fork needs to release its parent.
func (d *dataLoss) findShardWithoutSurvivor() model.ShardID {
	for shard := model.ShardID(2); ; shard++ {
		require.LessOrEqual(d.t, int(shard), lossShardCount)
		if !slices.Contains(d.gateway.GetPlacement(d.createRepository("other", shard)).Replicas, d.survivor.ID) {
			return shard
		}
	}
}

// releaseParent purges parent, and waits until its only fork no longer pins it.
func (d *dataLoss) releaseParent(parent, fork string) {
	d.gateway.DeleteRepository(parent)
	d.gateway.Call(http.MethodPost, "/v1/repos/"+fork+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
	testcluster.WaitUntil(d.t, func() error {
		var namespace api.NamespaceUsage
		if d.gateway.Call(http.MethodGet, "/v1/namespaces/data", nil, &namespace); namespace.DeletedAncestors.RepoCount > 0 {
			return fmt.Errorf("%s is not released", parent)
		}
		return nil
	})
}

func TestForceRecover_knownIssueUnlinksTheTokensBehindAReleasedFork(t *testing.T) {
	d := startDataLoss(t)
	otherShard := d.findShardWithoutSurvivor()
	issuer := d.gateway.CreateRepository(findName("issuer", d.rolledBackShard, lossShardCount))
	d.pushCommit(issuer.Name, 100)
	var grandchild api.Repository
	d.dropWrites(func() {
		released := d.forkWithToken(issuer, "released", otherShard)
		grandchild = d.forkWithToken(released, "grandchild", otherShard)
		d.releaseParent(released.Name, grandchild.Name)
	})
	d.recoverAllShards()
	d.waitForRebuiltRows()
	d.gateway.Call(http.MethodDelete, "/v1/tokens/"+issuer.ID, nil, nil)
	code := d.getTokenStatus(grandchild)
	knownbug.ExpectFailure(t, "a revocation misses a token whose issuer was created and purged among dropped writes", func(t require.TestingT) {
		require.Equal(t, http.StatusUnauthorized, code)
	})
}

func TestForceRecover_keepsCountingAForkWithCopiedObjects(t *testing.T) {
	d := startDataLoss(t)
	otherShard := d.findShardWithoutSurvivor()
	baseline := d.createRepository("baseline", d.rolledBackShard)
	parent := d.forkRepository(baseline, "parent", otherShard)
	firstCommit, secretCommit := d.pushCommit(baseline, 100), d.commitFiles(baseline, 1, 100)
	d.gateway.Call(http.MethodPost, "/v1/repos/"+parent+"/merges", map[string]string{"source_repo": baseline, "source_ref": "main", "strategy": "fast_forward", "branch": "main"}, nil)
	d.commitFiles(parent, 1, 900_000)
	fork := findName("fork", otherShard, lossShardCount)
	d.gateway.Call(http.MethodPost, "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: fork, Commit: secretCommit}, nil)
	d.dropWrites(func() { d.releaseParent(parent, fork) })
	d.recoverAllShards()
	d.waitForRebuiltRows()
	d.verifyClone(fork, secretCommit)
	require.Equal(t, 1, d.pruneLastCommit(baseline, secretCommit, firstCommit))
}
