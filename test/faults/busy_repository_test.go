package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

const (
	busyName        = "busy/repository"
	busyWriterCount = 300
	batchPackMetric = `gitfleet_shard_batch_packs_total{result="ok"}`
)

var busyFaultCount = flag.Int("busy-faults", 3, "number of faults of TestPromisesHoldInABusyRepository, which has 5 kinds")

// busyRepository has a writer for each branch, and enough of them for batch packs.
type busyRepository struct {
	t                 *testing.T
	cluster           *testcluster.Cluster
	remotes           []gitclient.Remote
	branches          []*busyBranch
	acknowledgedCount atomic.Int64
	// failpointDirectory is common to all nodes.
	failpointDirectory string
}

// busyBranch is what the writer of a ref knows about it.
type busyBranch struct {
	name        string
	commits     *workload.Branch
	commitCount int
	// tip is acknowledged or was advertised. The pushes of uncertain, its children, have unknown outcomes.
	tip       *workload.Change
	uncertain []*workload.Change
	// refused lists the commits whose pushes were reported as not applied.
	refused []string
}

func getTipID(tip *workload.Change) (id object.ID) {
	if tip != nil {
		id = tip.New
	}
	return id
}

// readTip reports whether remote has answered. A wrong answer fails t.
func (b *busyBranch) readTip(t *testing.T, remote gitclient.Remote) bool {
	return nil == remote.PushWith(func(refs gitclient.Refs) (gitclient.PushRequest, error) {
		advertised := refs.Find(b.name)
		if index := slices.IndexFunc(b.uncertain, func(change *workload.Change) bool { return change.New == advertised }); index >= 0 {
			b.tip, b.uncertain = b.uncertain[index], nil
		}
		assert.Equal(t, getTipID(b.tip), advertised, b.name)
		return gitclient.PushRequest{}, nil
	})
}

// pushCommits lets one new child of the tip race through each of remotes, and returns the number of winners.
func (b *busyBranch) pushCommits(t *testing.T, remotes ...gitclient.Remote) (winnerCount int64) {
	changes, errs, old := make([]*workload.Change, len(remotes)), make([]error, len(remotes)), getTipID(b.tip)
	var pushes sync.WaitGroup
	for index, remote := range remotes {
		b.commitCount++
		change := b.commits.PrepareChangeOnto(b.tip, b.commitCount)
		changes[index] = change
		pushes.Go(func() {
			errs[index] = remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: b.name, Old: old, New: change.New}}, Pack: change.Pack})
		})
	}
	pushes.Wait()
	for index, err := range errs {
		switch {
		case err == nil:
			b.tip = changes[index]
			winnerCount++
		case errors.Is(err, gitclient.ErrOutcomeUnknown):
			b.uncertain = append(b.uncertain, changes[index])
		default:
			assert.False(t, gitclient.IsRejection(err) && len(remotes) == 1 && len(b.uncertain) == 0, "%s has no rival: %v", b.name, err)
			b.refused = append(b.refused, changes[index].New.String())
		}
	}
	if assert.LessOrEqual(t, winnerCount, int64(1), b.name); winnerCount > 0 {
		b.uncertain = nil
	}
	return winnerCount
}

func (r *busyRepository) runWriter(ctx context.Context, branch *busyBranch, random *rand.Rand) {
	pickRemote := func() gitclient.Remote { return r.remotes[random.IntN(len(r.remotes))] }
	for ctx.Err() == nil && !r.t.Failed() {
		var winnerCount int64
		if branch.readTip(r.t, pickRemote()) {
			remotes := []gitclient.Remote{pickRemote(), pickRemote()}
			winnerCount = branch.pushCommits(r.t, remotes[:1+random.IntN(20)/19]...)
		}
		if r.acknowledgedCount.Add(winnerCount); winnerCount == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// waitForPushes returns once the writers have had two further pushes acknowledged on average.
func (r *busyRepository) waitForPushes() {
	expected := r.acknowledgedCount.Load() + 2*busyWriterCount
	testcluster.WaitUntil(r.t, func() error {
		if count := r.acknowledgedCount.Load(); count < expected && !r.t.Failed() {
			return fmt.Errorf("%d pushes are acknowledged, expected %d", count, expected)
		}
		return nil
	})
}

// waitForBatchPack returns once a node has stored a further batch pack. If the writers are slower than the
// cluster, pushes accumulate only while the write queue is held.
func (r *busyRepository) waitForBatchPack() {
	initialCount, path := r.cluster.SumMetric(batchPackMetric), filepath.Join(r.failpointDirectory, string(failpoint.Prepared))
	var holdDuration time.Duration
	testcluster.WaitUntil(r.t, func() error {
		if r.cluster.SumMetric(batchPackMetric) > initialCount || r.t.Failed() {
			return nil
		}
		require.NoError(r.t, os.WriteFile(path, nil, 0o600))
		holdDuration += 100 * time.Millisecond
		time.Sleep(holdDuration)
		require.NoError(r.t, os.Remove(path))
		return errors.New("no batch pack was stored")
	})
}

// collectBranch creates a branch, deletes it and prunes its commit.
func (r *busyRepository) collectBranch(seed uint64) {
	branch := &busyBranch{name: fmt.Sprint("refs/heads/collected-", seed), commits: r.branches[0].commits.GetBaseline().NewBranch(^seed)}
	if branch.pushCommits(r.t, r.remotes[0]) == 1 {
		_ = r.remotes[0].Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: branch.name, Old: branch.tip.New}}}) // The branch may stay.
	}
	err := r.cluster.Nodes[0].TryCall(http.MethodPost, "/v1/repos/"+busyName+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
	r.t.Logf("  the prune has returned %v", err)
}

// checkFinalState requires that a clone is complete and has each tip, and that no refused commit is stored.
func (r *busyRepository) checkFinalState() {
	clone := testcluster.CloneWorkTree(r.t, r.cluster.Nodes[0].GetRemote(busyName), "--mirror")
	clone.RunGit("fsck", "--connectivity-only")
	listed := clone.RunGit("show-ref") + "\n"
	var refusedCount int
	for _, branch := range r.branches {
		isListed := func(tip *workload.Change) bool {
			return strings.Contains(listed, fmt.Sprintf("%s %s\n", getTipID(tip), branch.name))
		}
		require.True(r.t, branch.tip == nil || slices.ContainsFunc(append(branch.uncertain, branch.tip), isListed), branch.name)
		for _, id := range branch.refused[max(len(branch.refused)-2, 0):] {
			require.Equal(r.t, http.StatusNotFound, r.cluster.Nodes[0].Send(http.MethodGet, "/v1/repos/"+busyName+"/tree?ref="+id, nil).StatusCode)
			refusedCount++
		}
	}
	r.t.Logf("%d pushes were acknowledged, and %d refused commits are absent", r.acknowledgedCount.Load(), refusedCount)
}

func TestPromisesHoldInABusyRepository(t *testing.T) {
	failpointDirectory := t.TempDir()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, NodeFlags: []string{"--checkpoint-bytes=2MiB"}, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+failpointDirectory)
	}})
	r, token := &busyRepository{t: t, cluster: cluster, failpointDirectory: failpointDirectory}, cluster.Nodes[0].CreateRepository(busyName).Token
	for _, node := range cluster.Nodes {
		endpoint, err := gitclient.NewEndpoint(node.URL)
		require.NoError(t, err)
		r.remotes = append(r.remotes, gitclient.Remote{Endpoint: endpoint, Name: busyName, Token: token})
	}
	baseline := workload.NewBaseline(*seed, workload.Shape{FileCount: 48, CommitCount: 2})
	require.NoError(t, r.remotes[0].Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: "refs/heads/main", New: baseline.GetTip()}}, Pack: baseline.Pack}))
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for index := range uint64(busyWriterCount) {
		branch := &busyBranch{name: fmt.Sprint("refs/heads/writer-", index), commits: baseline.NewBranch(workload.DeriveSeed(*seed, index))}
		r.branches = append(r.branches, branch)
		writers.Go(func() { r.runWriter(ctx, branch, rand.New(rand.NewPCG(*seed, index))) })
	}
	injectors := []func(owner *testcluster.Node){
		killWorkersOf,
		func(owner *testcluster.Node) { owner.Kill(); r.waitForPushes(); owner.Start() },
		func(*testcluster.Node) { r.collectBranch(uint64(r.acknowledgedCount.Load())) },
		func(owner *testcluster.Node) { owner.Pause(); r.waitForPushes(); owner.Resume() },
		func(*testcluster.Node) { cluster.KillAll(); cluster.StartAll() },
	}
	for index := range *busyFaultCount {
		r.waitForPushes()
		cluster.WaitUntilHealthy()
		r.waitForBatchPack()
		owner := cluster.GetOwner(busyName)
		t.Logf("fault %d on %s after %d pushes", index%len(injectors), owner.ID, r.acknowledgedCount.Load())
		injectors[index%len(injectors)](owner)
	}
	r.waitForPushes()
	cancel()
	writers.Wait()
	cluster.WaitUntilHealthy()
	r.checkFinalState()
}
