package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// leak is a blob of random bytes, which no compression hides, on a branch of its own.
type leak struct {
	repository, branch, blobID string
	content                    []byte
}

// diskModel compares the files of all nodes with the object search.
type diskModel struct {
	*fixture
	random *rand.Rand
	// parents has every name, also after a purge. live is in the order of creation.
	parents map[string]string
	live    []string
	leaks   []leak
	// sentinels has an unrelated repository in each shard.
	sentinels map[uint32]string
}

func newDiskModel(t *testing.T, seed uint64) *diskModel {
	const shardCount = 3
	m := &diskModel{fixture: startFixture(t, shardCount, "--grace-period=2s"), random: rand.New(rand.NewPCG(seed, 0))}
	m.parents, m.live = map[string]string{"team/r0": ""}, []string{"team/r0"}
	m.Nodes[0].CreateRepository("team/r0")
	m.commitFile("team/r0", inlineBytes)
	m.sentinels = map[uint32]string{}
	for index := 0; len(m.sentinels) < shardCount; index++ {
		name := m.Nodes[0].CreateRepository(fmt.Sprint("other/sentinel-", index)).Name
		m.sentinels[m.Nodes[0].GetPlacement(name).Shard] = name
	}
	for _, name := range m.sentinels {
		m.commitFile(name, inlineBytes)
	}
	return m
}

func (m *diskModel) addFork(parent string) string {
	name := fmt.Sprint("team/r", len(m.parents))
	_, err := m.admin.ForkRepository(m.t.Context(), parent, api.ForkRequest{Name: name})
	require.NoError(m.t, err)
	m.parents[name], m.live = parent, append(m.live, name)
	return name
}

// mergeParent advances the live parent of name by enough that the merge shares its layers.
func (m *diskModel) mergeParent(name string) {
	if parent := m.parents[name]; slices.Contains(m.live, parent) {
		m.commitFile(parent, rowBytes)
		require.NoError(m.t, m.mergeFrom(name, parent))
	}
}

func (m *diskModel) addLeak(name string, size int) leak {
	m.seed++
	added := leak{repository: name, branch: fmt.Sprint("leak-", m.seed), content: testcluster.GenerateBytes(m.seed, size)}
	tree := testcluster.NewWorkTree(m.t)
	tree.CommitFile("secret", added.content)
	tree.RunGit("push", m.getRemote(name), "HEAD:refs/heads/"+added.branch)
	added.blobID = tree.RunGit("rev-parse", "HEAD:secret")
	return added
}

func (m *diskModel) pruneLeak(name string, leaked leak) {
	testcluster.NewWorkTree(m.t).RunGit("push", m.getRemote(name), ":refs/heads/"+leaked.branch)
	m.pruneNow(name)
}

func (m *diskModel) purgeRepository(name string) {
	require.NoError(m.t, m.admin.PurgeRepository(m.t.Context(), name))
	m.live = slices.DeleteFunc(m.live, func(other string) bool { return other == name })
}

// findOnDisks returns the paths of the files that have one of leaks, in directories of the running nodes.
func (m *diskModel) findOnDisks(leaks []leak, directories ...string) (paths []string) {
	for _, node := range m.listRunningNodes() {
		for path := range node.ListFiles(directories...) {
			content, _ := os.ReadFile(path) // The node may have removed the file.
			for _, leaked := range leaks {
				// A page boundary can divide one sample.
				if bytes.Contains(content, leaked.content[100:132]) || bytes.Contains(content, leaked.content[200:232]) {
					paths = append(paths, fmt.Sprintf("%s (%s of %s)", path, leaked.branch, leaked.repository))
				}
			}
		}
	}
	return paths
}

func (m *diskModel) listRunningNodes() []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node *testcluster.Node) bool { return !node.IsRunning() })
}

// pruneSentinels has every node checkpoint its shards and replace its log within a minute. It returns what it has pruned.
func (m *diskModel) pruneSentinels() (pruned []leak) {
	for _, name := range m.sentinels {
		pruned = append(pruned, m.addLeak(name, inlineBytes))
		m.pruneLeak(name, pruned[len(pruned)-1])
	}
	return pruned
}

func (m *diskModel) waitForErasure(leaks ...leak) {
	leaks = append(leaks, m.pruneSentinels()...)
	polls, prunes := time.Tick(time.Second), time.Tick(15*time.Second)
	testcluster.WaitUntil(m.t, func() error {
		select {
		case <-polls:
		case <-prunes: // A release can follow the checkpoints of the previous prunes.
			m.pruneSentinels()
		}
		if paths := m.findOnDisks(leaks, "."); len(paths) > 0 {
			return fmt.Errorf("the search finds no holder, but these files have the bytes: %v", paths)
		}
		return nil
	})
}

// requireIntactAfterRestart reads every object of each live repository without the caches of the nodes.
func (m *diskModel) requireIntactAfterRestart() {
	refs := map[string]string{}
	for _, name := range m.live {
		refs[name] = m.listRefs(name)
	}
	m.killNodes(m.listRunningNodes()...)
	for name, expected := range refs {
		m.requireIntact(name, expected)
	}
}

// killNodes kills nodes at once, and starts them again without their caches.
func (m *diskModel) killNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		for path := range node.ListFiles("cache") {
			require.NoError(m.t, os.Remove(path))
		}
		node.Start()
	}
	for _, node := range nodes {
		node.WaitUntilReady()
	}
	m.WaitUntilHealthy()
}

// rollBackDisk returns one disk to its state before change. That loses more than a power loss can.
func (m *diskModel) rollBackDisk(change func()) {
	node := pickElement(m.random, m.listRunningNodes())
	node.Kill()
	earlier := node.CopyData()
	m.killNodes(node)
	change()
	node.Kill()
	node.RestoreData(earlier)
	m.killNodes(node)
}

func (m *diskModel) addNodes(count int) {
	for range count {
		m.AddNode("--seeds=" + m.GetRunningNode().PeerAddress)
	}
	m.WaitUntilBalanced()
	m.admin = m.newClient(testcluster.Timeout)
}

// recoverFromOneNode needs three running nodes. It loses no acknowledged write.
func (m *diskModel) recoverFromOneNode() {
	nodes := m.listRunningNodes()
	nodes[0].Restart() // It has then caught up.
	m.WaitUntilHealthy()
	for _, node := range nodes[1:] {
		node.Kill()
	}
	nodes[0].ForceRecover(nodes[1:]...)
	m.addNodes(2)
}

func (m *diskModel) applyRandomChanges(count int) {
	for range count {
		name := pickElement(m.random, m.live)
		switch m.random.IntN(10) {
		case 0, 1, 2:
			m.addFork(name)
		case 3, 4:
			m.mergeParent(name)
		case 5, 6:
			m.leaks = append(m.leaks, m.addLeak(name, pickElement(m.random, []int{inlineBytes, rowBytes, 2 << 20})))
			for _, fork := range m.live {
				if m.parents[fork] == name && m.random.IntN(2) == 0 {
					m.mergeParent(fork)
				}
			}
		case 7:
			if len(m.leaks) > 0 {
				m.pruneLeak(name, pickElement(m.random, m.leaks))
			}
		default:
			if len(m.live) > 3 {
				m.purgeRepository(name)
			}
		}
	}
}

func TestErasure_disksMatchTheSearch(t *testing.T) {
	t.Parallel()
	faults := map[string]func(m *diskModel){
		"kills": func(m *diskModel) {
			m.killNodes(m.GetOwner(m.live[0]))
			m.applyRandomChanges(10)
			m.killNodes(m.Nodes...)
		},
		"lost writes":     func(m *diskModel) { m.rollBackDisk(func() { m.applyRandomChanges(10) }) },
		"moves":           func(m *diskModel) { m.addNodes(2) },
		"forced recovery": (*diskModel).recoverFromOneNode,
	}
	for seed, name := range slices.Sorted(maps.Keys(faults)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newDiskModel(t, uint64(seed))
			m.applyRandomChanges(40)
			faults[name](m)
			m.applyRandomChanges(25)
			// Only the forks of the other repositories remain, so no live repository has a live ancestor.
			isAncestor := map[string]bool{}
			for _, name := range m.live {
				for parent := m.parents[name]; parent != ""; parent = m.parents[parent] {
					isAncestor[parent] = true
				}
			}
			for _, name := range slices.Clone(m.live) {
				if isAncestor[name] {
					m.purgeRepository(name)
				}
			}
			var erased []leak
			for _, leaked := range m.leaks {
				if len(m.listHolders("team", leaked.blobID)) == 0 {
					erased = append(erased, leaked)
				} else {
					require.NotEmpty(t, m.findOnDisks([]leak{leaked}, "."), "%s has a holder", leaked.branch)
				}
			}
			t.Logf("%d of %d leaks have no holder among %d repositories", len(erased), len(m.leaks), len(m.live))
			m.waitForErasure(erased...)
			m.requireIntactAfterRestart()
		})
	}
}

func TestErasure_leavesNoBytesWithoutAHolder(t *testing.T) {
	t.Parallel()
	const knownIssue = "superseded version of a purged grandparent"
	m, leaks := newDiskModel(t, 0), map[string]leak{}
	for name, leakAndErase := range map[string]func(root string) leak{
		"later push to a purged parent": func(root string) leak {
			m.addFork(root)
			leaked := m.addLeak(root, inlineBytes)
			m.purgeRepository(root)
			return leaked
		},
		"merge into a purged fork": func(root string) leak {
			fork := m.addFork(root)
			m.addFork(fork)
			leaked := m.addLeak(root, 2<<20)
			m.mergeParent(fork)
			m.pruneLeak(root, leaked)
			m.purgeRepository(fork)
			return leaked
		},
		"superseded version of a purged parent": func(root string) leak {
			fork := m.addFork(root)
			leaked := m.addLeak(root, 2<<20)
			m.mergeParent(fork)
			m.pruneLeak(root, leaked)
			m.mergeParent(fork)
			m.purgeRepository(root)
			return leaked
		},
		knownIssue: func(root string) leak {
			fork := m.addFork(root)
			leaked := m.addLeak(root, 2<<20)
			m.mergeParent(fork)
			grandchild := m.addFork(fork)
			m.pruneLeak(root, leaked)
			m.mergeParent(fork)
			m.mergeParent(grandchild)
			m.purgeRepository(root)
			return leaked
		},
	} {
		root := m.Nodes[0].CreateRepository("team/" + strings.ReplaceAll(name, " ", "-")).Name
		m.live = append(m.live, root)
		m.commitFile(root, inlineBytes)
		leaks[name] = leakAndErase(root)
		require.Empty(t, m.listHolders("team", leaks[name].blobID), name)
	}
	retained := leaks[knownIssue]
	delete(leaks, knownIssue)
	m.waitForErasure(slices.Collect(maps.Values(leaks))...)
	paths := m.findOnDisks([]leak{retained}, "blobs")
	knownbug.ExpectFailure(t, knownIssue+" stays on disk", func(t require.TestingT) { require.Empty(t, paths) })
	m.requireIntactAfterRestart()
}
