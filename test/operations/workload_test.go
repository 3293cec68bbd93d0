// Package operations tests the procedures of docs/operations.md and docs/recovery.md on real nodes.
package operations

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// largeFileBytes makes a push that is replicated as an extent, outside the log.
const largeFileBytes = model.MaxRowPackBytes

// rowFileBytes makes a push that is stored as chunk rows.
const rowFileBytes = model.MaxInlinePackBytes

// dataset has a repository and a fork in every shard. It records each acknowledged tip.
type dataset struct {
	t          *testing.T
	tree       *testcluster.WorkTree
	parents    []string
	tips       map[string]string
	writeCount uint64
}

// findName returns a repository name with prefix that hashes to shard.
func findName(prefix string, shard model.ShardID, shardCount int) string {
	for suffix := 0; ; suffix++ {
		if name := fmt.Sprintf("data/%s-%d", prefix, suffix); model.FindShard(name, shardCount) == shard {
			return name
		}
	}
}

func createDataset(t *testing.T, client *testcluster.Client) *dataset {
	t.Helper()
	d := &dataset{t: t, tree: testcluster.NewWorkTree(t), tips: map[string]string{}}
	shardCount := client.GetStatus().ShardCount
	for index := range shardCount {
		d.parents = append(d.parents, client.CreateRepository(findName("parent", model.ShardID(index+1), shardCount)).Name)
	}
	d.pushCommits(client)
	for index, parent := range d.parents {
		fork := client.ForkRepository(parent, findName("fork", model.ShardID((index+1)%shardCount+1), shardCount))
		d.tips[fork.Name] = d.tips[parent]
	}
	return d
}

// pushCommits pushes a large and then a small commit to every parent.
func (d *dataset) pushCommits(client *testcluster.Client) {
	d.t.Helper()
	for _, size := range []int{largeFileBytes, rowFileBytes, 100} {
		d.writeCount++
		tip := d.tree.CommitFile(fmt.Sprintf("file-%d", d.writeCount), testcluster.GenerateBytes(d.writeCount, size))
		for _, name := range d.parents {
			d.tree.RunGit("push", client.GetRemote(name), "main")
			d.tips[name] = tip
		}
	}
}

// verifyClones clones every repository and checks its tip and all its objects.
func (d *dataset) verifyClones(client *testcluster.Client) {
	d.t.Helper()
	for name, tip := range d.tips {
		clone := testcluster.CloneWorkTree(d.t, client.GetRemote(name), "--bare", "--config=fetch.fsckObjects=true")
		require.Equal(d.t, tip, clone.RunGit("rev-parse", "main"), "tip of %s", name)
	}
}

// workload pushes, fetches and forks continuously through a changing set of gateways. Any failed command or
// stale fetch fails the test.
type workload struct {
	t *testing.T
	// gatewayMutex is read-locked during each git command, as by a draining load balancer.
	gatewayMutex sync.RWMutex
	gateways     []*testcluster.Node
	commandCount atomic.Int64
	isStopping   atomic.Bool
	writers      sync.WaitGroup
}

func startWorkload(t *testing.T, gateways []*testcluster.Node) *workload {
	const writerCount = 4
	w := &workload{t: t, gateways: gateways}
	for index := range writerCount {
		name := gateways[0].CreateRepository(fmt.Sprintf("workload/writer-%d", index)).Name
		source, mirror := testcluster.NewWorkTree(t), testcluster.NewWorkTree(t, "--bare")
		w.writers.Go(func() {
			for round := uint64(0); !w.isStopping.Load() && !t.Failed(); round++ {
				assert.NoError(t, w.pushAndFetch(name, source, mirror, round))
			}
		})
	}
	return w
}

func (w *workload) pushAndFetch(name string, source, mirror *testcluster.WorkTree, round uint64) error {
	size := 100
	if round%10 == 5 {
		size = largeFileBytes
	}
	pushed, err := source.TryCommitFile("file", testcluster.GenerateBytes(round, size))
	if err != nil {
		return err
	}
	if err := w.runRemoteCommand(source, "push", name); err != nil {
		return err
	}
	if err := w.fetchTip(mirror, name, pushed); err != nil {
		return err
	}
	if round%5 != 0 {
		return nil
	}
	fork := api.ForkRequest{Name: fmt.Sprintf("%s-%d", name, round)}
	if err := w.useGateway(func(node *testcluster.Node) error {
		return node.TryCall(http.MethodPost, "/v1/repos/"+name+"/forks", fork, nil)
	}); err != nil {
		return err
	}
	return w.fetchTip(mirror, fork.Name, pushed)
}

func (w *workload) fetchTip(mirror *testcluster.WorkTree, name, expected string) error {
	if err := w.runRemoteCommand(mirror, "fetch", name); err != nil {
		return err
	}
	fetched, err := mirror.TryGit("rev-parse", "main")
	if err == nil && fetched != expected {
		return fmt.Errorf("fetched %s from %s, expected %s", fetched, name, expected)
	}
	return err
}

func (w *workload) runRemoteCommand(tree *testcluster.WorkTree, command, name string) error {
	return w.useGateway(func(node *testcluster.Node) error {
		defer w.commandCount.Add(1)
		_, err := tree.TryGit(command, node.GetRemote(name), "main:main")
		return err
	})
}

func (w *workload) useGateway(operation func(*testcluster.Node) error) error {
	w.gatewayMutex.RLock()
	defer w.gatewayMutex.RUnlock()
	return operation(w.gateways[rand.IntN(len(w.gateways))])
}

// setGateways returns once no command runs through any other node.
func (w *workload) setGateways(gateways []*testcluster.Node) {
	w.gatewayMutex.Lock()
	defer w.gatewayMutex.Unlock()
	w.gateways = gateways
}

func (w *workload) waitForCommands(count int64) {
	w.t.Helper()
	expected := w.commandCount.Load() + count
	testcluster.WaitUntil(w.t, func() error {
		require.False(w.t, w.t.Failed(), "a git command failed")
		if actual := w.commandCount.Load(); actual < expected {
			return fmt.Errorf("%d git commands have finished, expected %d", actual, expected)
		}
		return nil
	})
}

func (w *workload) stopWriters() {
	w.isStopping.Store(true)
	w.writers.Wait()
	w.t.Logf("ran %d git commands", w.commandCount.Load())
}
