package operations

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// splitLoad pushes to a branch of its own through each node, whichever side of the split that is on.
type splitLoad struct {
	isStopping atomic.Bool
	writers    sync.WaitGroup
	mutex      sync.Mutex
	// acknowledged maps each commit of a successful push to its repository.
	acknowledged map[string]string
	counts       map[*testcluster.Node]int
}

func (s *splitCluster) startLoad() *splitLoad {
	load := &splitLoad{acknowledged: map[string]string{}, counts: map[*testcluster.Node]int{}}
	for _, node := range s.Nodes {
		for _, name := range s.names {
			tree := testcluster.NewWorkTree(s.t)
			load.writers.Go(func() {
				for index := 0; !load.isStopping.Load(); index++ {
					content := fmt.Append(nil, node.ID, name, index)
					if index%16 == 3 { // This pack bypasses the log.
						content = append(content, testcluster.GenerateBytes(uint64(index), largeFileBytes)...)
					}
					// A failed push must not enlarge the next one, so each has a root commit and a branch of its own.
					_, _ = tree.TryGit("update-ref", "-d", "HEAD") // The commit below reports any failure.
					tip, err := tree.TryCommitFile("file", content)
					if !assert.NoError(s.t, err) {
						return
					}
					if _, err := tree.TryGit("push", node.GetRemote(name), fmt.Sprintf("main:refs/heads/%s-%d", node.ID, index)); err == nil {
						load.mutex.Lock()
						load.acknowledged[tip] = name
						load.counts[node]++
						load.mutex.Unlock()
					}
				}
			})
		}
	}
	s.t.Cleanup(load.stop)
	return load
}

func (l *splitLoad) stop() {
	l.isStopping.Store(true)
	l.writers.Wait()
}

// waitForPushes waits until each of nodes has acknowledged several more pushes.
func (l *splitLoad) waitForPushes(t *testing.T, nodes ...*testcluster.Node) {
	l.mutex.Lock()
	initial := maps.Clone(l.counts)
	l.mutex.Unlock()
	testcluster.WaitUntil(t, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, node := range nodes {
			if added := l.counts[node] - initial[node]; added < 8 {
				return fmt.Errorf("node %s has acknowledged only %d more pushes", node.ID, added)
			}
		}
		return nil
	})
}

func (s *splitCluster) runCommand(arguments ...string) {
	command := exec.Command(testcluster.GetExecutable(s.t), arguments...)
	command.Env = append(os.Environ(), "GITFLEET_URL="+s.survivor.URL, "GITFLEET_TOKEN="+s.AdminToken)
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "gitfleet %v: %s", arguments, output)
}

// requireInClusterOrSalvage restores the disks of the old nodes beside the recovered repositories, and clones them all.
func (s *splitCluster) requireInClusterOrSalvage(acknowledged map[string]string) {
	namespaces := []string{"data"}
	for _, node := range s.old {
		node.Kill()
		store := s.t.TempDir()
		s.runCommand("salvage", node.DataDirectory, store)
		s.runCommand("backup", "restore", store, "data", "--as", node.ID)
		namespaces = append(namespaces, node.ID)
	}
	missing := maps.Clone(acknowledged)
	for index, namespace := range namespaces {
		for _, name := range s.names {
			remote := s.survivor.GetRemote(strings.Replace(name, "data", namespace, 1))
			clone := testcluster.CloneWorkTree(s.t, remote, "--bare", "--config=fetch.fsckObjects=true")
			for tip := range strings.FieldsSeq(clone.RunGit("rev-list", "--all")) {
				if missing[tip] == name {
					delete(missing, tip)
				}
			}
		}
		if index == 0 {
			require.NotEmpty(s.t, missing, "the old nodes have acknowledged nothing that the cluster lacks")
		}
	}
	require.Empty(s.t, missing, "of %d acknowledged pushes", len(acknowledged))
}

// Clients reach every node directly, so both sides acknowledge pushes.
func TestForceRecover_keepsEveryAcknowledgedPushInTheClusterOrInASalvage(t *testing.T) {
	t.Parallel()
	for name, endSplit := range map[string]func(*splitCluster, *splitLoad){
		"the survivor restarts": func(s *splitCluster, _ *splitLoad) {
			s.survivor.Kill()
			s.survivor.Start()
			s.old[0].WaitUntilBanned()
		},
		"an old node is paused at the first contact": func(s *splitCluster, _ *splitLoad) {
			s.old[1].Pause()
			s.survivor.Resume()
			s.old[0].WaitUntilBanned()
			s.old[1].Resume()
			s.old[1].WaitUntilBanned()
		},
		"the old nodes remove the survivor": func(s *splitCluster, load *splitLoad) {
			forceRemoveNode(s.t, s.old[0], s.survivor)
			s.survivor.Resume()
			load.waitForPushes(s.t, s.Nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSplitCluster(t)
			s.survivor.ForceRecover(s.old...)
			load := s.startLoad()
			load.waitForPushes(t, s.survivor)
			s.survivor.Pause()
			startNodes(s.old...)
			load.waitForPushes(t, s.old...)
			s.old[1].Kill()
			s.old[1].Start()
			load.waitForPushes(t, s.old...)

			endSplit(s, load)
			load.waitForPushes(t, s.survivor)
			load.stop()
			s.requireInClusterOrSalvage(load.acknowledged)
		})
	}
}
