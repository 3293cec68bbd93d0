package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	_ "unsafe"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/gc"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

// testGrowthBytes replaces the growth limit of 1 GiB. TestMain sets it, because the workers are separate processes.
const testGrowthBytes = 1 << 20

//go:linkname maxInheritedGrowthBytes gitfleet/internal/worker/actor.maxInheritedGrowthBytes
var maxInheritedGrowthBytes int64

// newDeltaPush moves main from oldTip to a new history whose files are deltas on the file of another branch. Whole, they have twice testGrowthBytes.
func newDeltaPush(target shardapi.Target, oldTip object.ID) *shardapi.PushRequest {
	content := make([]byte, 32<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var builder gittest.PackBuilder
	base, tip := builder.AddCommit(content), object.ID{}
	for index := range 2 * testGrowthBytes / len(content) {
		suffix := fmt.Sprint(index)
		builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, content), gittest.EncodeDelta(len(content), 1, suffix))
		blob := gittest.ComputeID(object.TypeBlob, slices.Concat(content, []byte(suffix)))
		tip = builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), tip)
	}
	updates := []model.RefUpdate{{Name: "refs/heads/main", Old: oldTip, New: tip}, {Name: "refs/heads/base", New: base}}
	return &shardapi.PushRequest{Target: target, Updates: updates, Pack: builder.Encode()}
}

// createLineageWithExcessRefs returns a repository in shard whose forks inherit over 16 MiB of refs, so that their pushes wait for a flattening.
func (c *routedCluster) createLineageWithExcessRefs(shard model.ShardID) (newest shardapi.Target, tip object.ID) {
	newest = c.createRepository(shardapi.CreateRequest{Target: c.newTarget(shard)})
	tip = c.requirePush(newCommitPush(newest, object.ID{}, "root"))
	updates := newTagUpdates(strings.Repeat(strings.Repeat("x", 249)+"/", 4), 6000, object.ID{})
	for generation := range 3 {
		newest = c.createRepository(shardapi.CreateRequest{Target: c.newTarget(shard), Parent: new(newest)})
		tip, updates = c.requirePush(newCommitPush(newest, tip, fmt.Sprint(generation))), slices.Clone(updates)
		for index := range updates {
			updates[index].Old, updates[index].New = updates[index].New, tip
		}
		c.requirePush(&shardapi.PushRequest{Target: newest, Updates: updates})
	}
	return newest, c.requirePush(newDeltaPush(newest, tip))
}

func TestOwner_keepsTheLineageAfterAFlatteningAboveTheGrowthLimit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const shard = 2 // It has one voter, so its leader never changes.
	c := startRoutedCluster(t)
	l := c.waitForLeader(shard)
	parent, tip := c.createLineageWithExcessRefs(shard)
	fork := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(shard), Parent: &parent, Ref: "main", MaxBytes: 10_000})
	state := c.findRepository(fork).State
	runCompaction := func() error { return (<-l.asGC().StartCompaction(state.ID, gc.MinorCompaction)).Err }
	require.ErrorContains(t, runCompaction(), "quota exceeded")

	tip = c.requirePush(newCommitPush(fork, tip, "pushed"))
	require.NoError(t, runCompaction(), "the flattening was repeated")
	require.Equal(t, state.Lineage.Ancestors, c.findRepository(fork).State.Lineage.Ancestors)

	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: state.ID, Settings: model.RepoSettings{MaxBytes: new(int64(8 * testGrowthBytes))}}})
	require.NoError(t, runCompaction())
	require.Len(t, c.findRepository(fork).State.Lineage.Ancestors, 1, "a larger quota permits the flattening")
	require.Equal(t, "pushed", c.readFile(fork, tip))
}

// The purge of a parent starts a collection of its fork, so in a chain of short-lived repositories each fork can meet one.
func TestFork_flattensItsParentAfterARunningCollection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	require.Len(t, forkDuringCollection(t, time.Now().Add(time.Hour)).Ancestors, 2)
}

func TestFork_doesNotWaitForACollectionAfterItsForkDeadline(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	require.Len(t, forkDuringCollection(t, time.Now()).Ancestors, actorapi.MaxAncestors+2)
}

func TestCollectGarbage_setsTheForkDeadlineOfItsCollection(t *testing.T) {
	t.Parallel()
	var onProposal atomic.Pointer[func()]
	c := newTestCluster(t, []model.NodeID{1})
	c.retention = time.Hour
	c.stepHook = func(kind kernel.StepKind, _ []byte) (runsStep bool, fault error) {
		if callback := onProposal.Load(); callback != nil && kind == kernel.ProposalStep {
			(*callback)()
		}
		return true, nil
	}
	n := c.startNode(1)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	rewind := newPushCall(target, object.ID{}, 0)
	rewind.Request.Updates[0].Old = n.pushCommit(target, object.ID{})
	require.Empty(t, requireCall(n, shardapi.Push, rewind).Result)

	id, start := n.getState(target).ID, time.Now()
	var observed atomic.Pointer[gc.RunningCollection]
	onProposal.Store(new(func() {
		if running, found := l.asGC().State.Collections.Load(id); found {
			observed.Store(running.(*gc.RunningCollection))
		}
	}))
	requireCall(n, shardapi.CollectGarbage, &shardapi.CollectCall{Target: target, IsImmediate: true})
	require.NotNil(t, observed.Load())
	require.WithinRange(t, observed.Load().ForkDeadline, start.Add(gc.MaxCollectionWait), time.Now().Add(gc.MaxCollectionWait))
}

// forkDuringCollection returns the lineage of a fork whose parent is due for flattening, and has a collection that ends when the fork waits for it.
func forkDuringCollection(t *testing.T, forkDeadline time.Time) model.Lineage {
	const shard = 2
	c := startRoutedCluster(t)
	l := c.waitForLeader(shard)
	newest, tip := c.createWithCommit()
	for level := range actorapi.MaxAncestors + 1 {
		newest = c.createRepository(shardapi.CreateRequest{Target: c.newTarget(shard), Parent: new(newest)})
		tip = c.requirePush(newCommitPush(newest, tip, fmt.Sprint(level)))
	}
	id, running := c.findRepository(newest).State.ID, &gc.RunningCollection{Finished: make(chan struct{}), ForkDeadline: forkDeadline}
	l.asGC().State.Collections.Store(id, running)
	go func() {
		select {
		case running.Finished <- struct{}{}: // The fork is waiting.
		case <-t.Context().Done():
		}
		l.asGC().State.Collections.Delete(id)
		close(running.Finished)
	}()
	fork := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(shard), Parent: &newest})
	return c.findRepository(fork).State.Lineage
}
