package upgrade

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// chainPushBytes is the size of each push of writeFlattenedChain.
const chainPushBytes = 20_000

// tracePushAdvertisement returns the trace of a push that changes nothing.
func (r *repository) tracePushAdvertisement(node *testcluster.Node) string {
	return r.TraceGit("push", "--dry-run", node.GetRemote(r.Name), "main")
}

func (d *dataSet) fetchShallow(source *repository, commit string) {
	testcluster.NewWorkTree(d.t).RunGit("fetch", "--depth=1", d.node.GetRemote(source.Name), commit)
}

// rewindMain removes the last commit from the main branch of target.
func (d *dataSet) rewindMain(target *repository) {
	target.RunGit("reset", "--hard", "HEAD~")
	d.pushRefs(target)
}

func (d *dataSet) runBackupCommand(arguments ...string) error {
	command := exec.CommandContext(d.t.Context(), d.node.Command[0], append([]string{"backup"}, arguments...)...)
	command.Env = []string{"TMPDIR=" + d.t.TempDir(), "GITFLEET_URL=" + d.node.URL, "GITFLEET_TOKEN=" + d.cluster.AdminToken}
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("backup %q: %w: %s", arguments, err, output)
	}
	return nil
}

func writeClonedTip(d *dataSet, namespace string) {
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/cloned"})
	cloned := target.CommitFile("cloned", nil)
	d.pushCommit(target, smallPushBytes) // No ref ever names cloned, so it is not advertised as a former tip.
	expectedLine := cloned + " .have"
	testcluster.WaitUntil(d.t, func() error {
		d.fetchShallow(target, cloned) // It does not wait for its log entry.
		if !strings.Contains(target.tracePushAdvertisement(d.node), expectedLine) {
			return fmt.Errorf("the advertisement of %s lacks %q", target.Name, expectedLine)
		}
		return nil
	})
	d.checks = append(d.checks, func(node *testcluster.Node) { require.Contains(d.t, target.tracePushAdvertisement(node), expectedLine) })
}

// writeFlattenedChain returns a fork that has copied inherited packs, which key B of its record counts from cluster version 3.
func writeFlattenedChain(d *dataSet, namespace string) *repository {
	const forkCount = 18
	chain := []*repository{d.createRepository(namespace+"/chain-0", "sha1")}
	for level := range forkCount {
		d.pushCommit(chain[level], chainPushBytes)
		chain = append(chain, d.forkRepository(chain[level], api.ForkRequest{Name: fmt.Sprint(namespace, "/chain-", level+1)}))
	}
	flattened := chain[forkCount-1]
	testcluster.WaitUntil(d.t, func() error {
		var current api.Repository
		if d.node.Call(http.MethodGet, "/v1/repos/"+flattened.Name, nil, &current); current.SizeBytes < 2*chainPushBytes {
			return fmt.Errorf("%s stores %d bytes, expected a copy of its ancestors", flattened.Name, current.SizeBytes)
		}
		return nil
	})
	return flattened
}

// writeFirstRewind uses a repository whose earlier rewinds preceded cluster version 3.
func writeFirstRewind(d *dataSet, _ string) {
	target := d.repositories["stored/small"]
	d.pushCommit(target, smallPushBytes)
	d.rewindMain(target)
}

// writeImmediateCollection prunes a commit that a fork and its fork retain. The log must lose its bytes without further writes.
func writeImmediateCollection(d *dataSet, namespace string) {
	parent := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/pruned"})
	pruned := d.pushCommit(parent, smallPushBytes)
	content := testcluster.GenerateBytes(d.lastSeed, smallPushBytes)
	checkErasure := func() error {
		for _, node := range d.cluster.Nodes {
			for path := range node.ListFiles("log") {
				if stored, _ := os.ReadFile(path); bytes.Contains(stored, content) {
					return fmt.Errorf("%s has the content of commit %s", path, pruned)
				}
			}
		}
		return nil
	}
	require.Error(d.t, checkErasure())
	d.forkRepository(d.forkRepository(parent, api.ForkRequest{Name: namespace + "/retaining"}), api.ForkRequest{Name: namespace + "/below-retaining"})
	d.rewindMain(parent)
	require.Equal(d.t, 2, d.pruneNow(parent).RetainingForks)
	parent.hiddenCommits = append(parent.hiddenCommits, pruned)
	testcluster.WaitUntil(d.t, checkErasure)
}

// writeRestoredBackup restores a fork that the release has written.
func writeRestoredBackup(d *dataSet, namespace string) {
	store, source := d.t.TempDir(), d.repositories["stored/below-restricted"]
	if err := d.runBackupCommand("create", store); d.hasLostPack {
		require.ErrorContains(d.t, err, "/damaged")
	} else {
		require.NoError(d.t, err)
	}
	restoreAs := func(name string, expected *repository) *repository {
		restored := &repository{WorkTree: testcluster.NewEmptyDirectory(d.t), hiddenCommits: slices.Clone(expected.hiddenCommits)}
		restored.Name, restored.Token = name, d.cluster.AdminToken
		require.NoError(d.t, os.CopyFS(restored.Directory, os.DirFS(expected.Directory)))
		require.NoError(d.t, d.runBackupCommand("restore", store, source.Name, "--as", name))
		d.repositories[name] = restored
		return restored
	}
	first := restoreAs(namespace+"/restored", source)
	d.laterRestores = append(d.laterRestores, func() {
		if !d.hasLostPack {
			require.NoError(d.t, d.runBackupCommand("verify", store))
		}
		restoreAs(namespace+"/restored-after-upgrade", first)
	})
}

// killAfterCheckpoint kills a cluster of one shard once every replica's catalog has all earlier entries. A
// checkpoint stores the catalog after the databases, so a database of the next checkpoint proves that.
func killAfterCheckpoint(d *dataSet) {
	for range 2 {
		later := d.createRepository(fmt.Sprint("checkpointed/", d.lastSeed), "sha1")
		d.pushCommit(later, smallPushBytes)
		d.waitWithCheckpoints(func() error {
			if count := len(d.listDatabaseSizes(later)); count < len(d.cluster.Nodes) {
				return fmt.Errorf("%s has %d databases, expected %d", later.Name, count, len(d.cluster.Nodes))
			}
			return nil
		})
	}
	d.cluster.KillAll()
}
