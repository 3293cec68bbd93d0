package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/shard/shardapi"
)

func TestOwner_allowsNoUncreditedBytesToAForkWithoutAForkPoint(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	pushBranch := func(target shardapi.Target, branch string) {
		push := newCommitPush(target, object.ID{}, branch)
		push.Updates[0].Name = "refs/heads/" + branch
		c.requirePush(push)
	}
	baseline := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1)})
	pushBranch(baseline, "first")
	unwritten := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1), Parent: &baseline})
	fork := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1), Parent: &unwritten})
	pushBranch(fork, "second")
	record := c.findRepository(fork)
	require.Nil(t, record.State.ForkPoint)
	require.Zero(t, record.GetMaxUncreditedBytes())
}
