package product

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/test/testcluster"
)

// updateBranch fails unless the update of the branch is acknowledged. It repeats a request that gets 503.
func updateBranch(node *testcluster.Node, name, branch string, oldID, newID object.ID, builder *gittest.PackBuilder) error {
	command := fmt.Sprintf("%s %s refs/heads/%s\x00report-status", object.SHA1.AppendHex(nil, oldID), object.SHA1.AppendHex(nil, newID), branch)
	body := fmt.Sprintf("%04x%s0000", len(command)+4, command)
	if !newID.IsZero() {
		body += string(builder.Encode())
	}
	for {
		response, err := node.TrySend(http.MethodPost, "/"+name+".git/git-receive-pack", body, http.Header{"Content-Type": {"application/x-git-receive-pack-request"}})
		if err != nil || strings.Contains(string(response.Body), "ok refs/heads/"+branch) {
			return err
		}
		if response.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("push to %s of %s: %w", branch, name, response)
		}
	}
}

// modelBranch is a branch that one goroutine writes, with its acknowledged history.
type modelBranch struct {
	node             *testcluster.Node
	repository, name string
	history          []object.ID
}

func (b *modelBranch) getTip() (tip object.ID) {
	if len(b.history) > 0 {
		tip = b.history[len(b.history)-1]
	}
	return tip
}

// pushContent replaces the commits after the first keptCount by one whose pack has content, even if the repository does.
func (b *modelBranch) pushContent(t *testing.T, keptCount int, content []byte) {
	oldID := b.getTip()
	b.history = b.history[:keptCount]
	var builder gittest.PackBuilder
	if id := builder.AddCommit(content, b.getTip()); id == oldID || assert.NoError(t, updateBranch(b.node, b.repository, b.name, oldID, id, &builder)) {
		b.history = append(b.history, id)
	}
}

// pushRandomly appends to or rewinds the branch, with one of a few contents of each storage form.
func (b *modelBranch) pushRandomly(t *testing.T, random *rand.Rand) {
	keptCount := len(b.history)
	if keptCount > 1 && random.IntN(3) == 0 {
		keptCount = 1 + random.IntN(keptCount-1)
	}
	size := []int{100, 100, 100, 100, 100 << 10, 1100 << 10}[random.IntN(6)]
	b.pushContent(t, keptCount, testcluster.GenerateBytes(random.Uint64N(4), size))
}

// rewriteModel is a chain of forks whose newest repository gets concurrent requests.
type rewriteModel struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	node     *testcluster.Node
	holdPath string
	name     string
	branches []*modelBranch
	// forkCount makes the names unique.
	forkCount int
	// expectedRefs has the branches of each repository that is no longer written.
	expectedRefs map[string]map[string]string
}

// forkNewest continues in a new fork.
func (m *rewriteModel) forkNewest() {
	m.forkCount++
	m.expectedRefs[m.name] = m.listBranches()
	m.name = m.node.ForkRepository(m.name, fmt.Sprint("model/fork-", m.forkCount)).Name
	for _, branch := range m.branches {
		branch.repository = m.name
	}
}

func (m *rewriteModel) listBranches() map[string]string {
	tips := map[string]string{}
	for _, branch := range m.branches {
		tips[branch.name] = branch.getTip().String()
	}
	return tips
}

func (m *rewriteModel) pruneNewest() {
	response := m.node.Send(http.MethodPost, "/v1/repos/"+m.name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow})
	assert.Contains(m.t, []int{http.StatusOK, http.StatusServiceUnavailable}, response.StatusCode, "%s", response.Body)
}

// holdRewrite runs start until a rewrite has built its result, which cannot commit before the returned function is called.
func (m *rewriteModel) holdRewrite(start func()) (finish func()) {
	require.NoError(m.t, os.WriteFile(m.holdPath, nil, 0o600))
	var request sync.WaitGroup
	request.Go(start)
	testcluster.WaitUntil(m.t, func() error { return os.Remove(m.holdPath + failpoint.ReachedSuffix) })
	return func() {
		require.NoError(m.t, os.Remove(m.holdPath))
		request.Wait()
		m.waitForRewriteCount(0)
		require.NoError(m.t, os.RemoveAll(m.holdPath+failpoint.ReachedSuffix))
	}
}

func (m *rewriteModel) waitForRewriteCount(expectedCount float64) {
	testcluster.WaitUntil(m.t, func() error {
		if count := m.cluster.SumMetric(`gitfleet_admission_running{class="compaction"}`); count != expectedCount {
			return fmt.Errorf("%.0f rewrites are running, expected %.0f", count, expectedCount)
		}
		return nil
	})
}

// overlapFlattening commits pushes between the plan of a flattening and its commit.
func (m *rewriteModel) overlapFlattening() {
	main := m.branches[0]
	for range actorapi.MaxAncestors + 1 {
		main.pushContent(m.t, len(main.history), fmt.Append(nil, m.name))
		m.forkNewest()
	}
	finish := m.holdRewrite(func() {
		assert.NoError(m.t, m.node.TryCall(http.MethodPost, "/v1/repos/"+m.name+"/forks", api.ForkRequest{Name: "model/flattened"}, nil))
	})
	main.pushContent(m.t, len(main.history)-1, []byte("rewind"))
	main.pushContent(m.t, len(main.history), []byte("model/fork-1"))
	m.expectedRefs["model/flattened"] = m.listBranches()
	finish()
}

// overlapCollection plans a compaction, whose input supplies garbage again, between the plan of a collection and its commit.
func (m *rewriteModel) overlapCollection() {
	main, garbage := m.branches[0], fmt.Append(nil, "garbage of ", m.name)
	main.pushContent(m.t, len(main.history), garbage)
	main.pushContent(m.t, len(main.history)-1, []byte("rewind"))
	m.waitForRewriteCount(0)
	finish := m.holdRewrite(m.pruneNewest)
	main.pushContent(m.t, len(main.history), garbage)
	for index := range housekeeping.CompactionPackCount + 10 {
		main.pushContent(m.t, len(main.history), fmt.Append(nil, index))
	}
	m.waitForRewriteCount(2)
	finish()
}

// overlapRebase rewinds a branch while a large pack is rebased onto it, so that the rebase ends as a fast-forward.
func (m *rewriteModel) overlapRebase(source *modelBranch, seed uint64) {
	source.pushContent(m.t, 1, testcluster.GenerateBytes(100+seed, 1100<<10))
	target := &modelBranch{node: m.node, repository: m.name, name: fmt.Sprint("rebased-", seed)}
	target.pushContent(m.t, 0, []byte("base"))
	var builder gittest.PackBuilder // The commit changes no file, so the rebase has no conflict.
	baseID := target.getTip()
	tipID := builder.AddCommit([]byte("base"), baseID)
	require.NoError(m.t, updateBranch(m.node, m.name, target.name, baseID, tipID, &builder))
	m.waitForRewriteCount(0)
	finish := m.holdRewrite(func() {
		request := api.MergeRequest{SourceRepo: source.repository, SourceRef: source.name, Branch: target.name, Strategy: api.StrategyRebase}
		assert.NoError(m.t, m.node.TryCall(http.MethodPost, "/v1/repos/"+m.name+"/merges", request, nil))
	})
	require.NoError(m.t, updateBranch(m.node, m.name, target.name, tipID, baseID, new(gittest.PackBuilder)))
	finish()
	target.history = slices.Clone(source.history)
	m.branches = append(m.branches, target)
}

// runConcurrentRequests races pushes, rewinds, rebases from another repository, forks, purges and collections.
func (m *rewriteModel) runConcurrentRequests(seed uint64) {
	var clients sync.WaitGroup
	startClient := func(stream uint64, requestCount int, send func(index int, random *rand.Rand)) {
		random := rand.New(rand.NewPCG(seed, stream))
		clients.Go(func() {
			for index := range requestCount {
				send(index, random)
			}
		})
	}
	rewoundID := m.branches[0].history[0].String()
	for stream, branch := range m.branches[:3] {
		startClient(uint64(stream), 20, func(_ int, random *rand.Rand) { branch.pushRandomly(m.t, random) })
	}
	startClient(10, 3, func(int, *rand.Rand) { m.pruneNewest() })
	startClient(11, 3, func(index int, _ *rand.Rand) {
		name := fmt.Sprintf("model/purged-%d-%d", seed, index)
		assert.NoError(m.t, m.node.TryCall(http.MethodPost, "/v1/repos/"+m.name+"/forks", api.ForkRequest{Name: name}, nil))
		assert.NoError(m.t, m.node.TryCall(http.MethodDelete, "/v1/repos/"+name+"?purge=true", nil, nil))
	})
	// The branch target is rewound while the branch of model/source is rebased onto it, so it has no expected value.
	startClient(12, 10, func(int, *rand.Rand) {
		_ = m.node.Send(http.MethodPost, "/v1/repos/"+m.name+"/merges", api.MergeRequest{SourceRepo: "model/source", SourceRef: "main", Branch: "target", Strategy: api.StrategyRebase}) // The other client may win.
	})
	startClient(13, 10, func(int, *rand.Rand) {
		var ref api.Ref
		if m.node.TryCall(http.MethodGet, "/v1/repos/"+m.name+"/refs/heads/target", nil, &ref) == nil {
			_ = m.node.Send(http.MethodPut, "/v1/repos/"+m.name+"/refs/heads/target", map[string]string{"target": rewoundID, "expected_id": ref.ID}) // The other client may win.
		}
	})
	clients.Wait()
}

func TestGC_concurrentRewritesLoseNoObject(t *testing.T) {
	t.Parallel()
	m := &rewriteModel{t: t, name: "model/root", holdPath: filepath.Join(t.TempDir(), string(failpoint.Replicating)), expectedRefs: map[string]map[string]string{}}
	m.cluster = testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 2, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(m.holdPath))
	}})
	m.node = m.cluster.Nodes[0]
	m.node.CreateRepository(m.name)
	for _, name := range []string{"main", "first", "second"} {
		m.branches = append(m.branches, &modelBranch{node: m.node, repository: m.name, name: name})
		m.branches[len(m.branches)-1].pushContent(t, 0, []byte("base"))
	}
	source := &modelBranch{node: m.node, repository: m.node.ForkRepository(m.name, "model/source").Name, name: "main", history: slices.Clone(m.branches[0].history)}
	source.pushContent(t, 1, []byte("source"))

	m.overlapFlattening()
	for seed := range uint64(4) {
		m.runConcurrentRequests(seed)
		m.overlapRebase(source, seed)
		m.overlapCollection()
		parent := m.name
		m.forkNewest()
		if seed%2 == 0 {
			m.node.Call(http.MethodDelete, "/v1/repos/"+parent+"?purge=true", nil, nil)
			delete(m.expectedRefs, parent)
		}
	}
	m.expectedRefs[m.name] = m.listBranches()

	m.cluster.KillAll()
	m.cluster.StartAll()
	for name, tips := range m.expectedRefs {
		clone := testcluster.CloneWorkTree(t, m.node.GetRemote(name), "--mirror")
		require.Empty(t, clone.RunGit("fsck", "--strict", "--unreachable"), name)
		for branch, expected := range tips {
			require.Equal(t, expected, clone.RunGit("rev-parse", branch), "%s of %s", branch, name)
		}
	}
}
