package operations

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

// A checkpoint updates the tables of a database for a pack of tableUpdateBytes.
const tableUpdateBytes = 2 * model.MaxInlinePackBytes

// commitFiles makes count commits on the default branch of name, each with a new file of fileBytes.
func (d *dataLoss) commitFiles(name string, count, fileBytes int) (tip string) {
	for range count {
		d.commitCount++
		var commit api.Commit
		d.gateway.Call(http.MethodPost, "/v1/repos/"+name+"/commits", api.CommitRequest{
			Land: true, Message: "Add a file", Author: api.Signature{Name: "Test", Email: "test@example.com"},
			Changes: []api.FileChange{{Path: fmt.Sprint(d.commitCount), ContentBase64: testcluster.GenerateBytes(d.commitCount, fileBytes)}},
		}, &commit)
		tip = commit.ID
	}
	return tip
}

// waitForStoredTips writes to filler until the survivor's database of each repository has the tip of its main branch.
func (d *dataLoss) waitForStoredTips(filler string, tips map[*api.Repository]string) {
	testcluster.WaitUntil(d.t, func() error {
		d.pushCommit(filler, 200<<10)
		for repository, tip := range tips {
			id, err := hex.DecodeString(repository.ID)
			require.NoError(d.t, err)
			stored, err := repodb.Load(nil, d.survivor.DataDirectory, model.LayerID{Repo: model.RepoID(id), Seq: 1 << 30}, 1)
			if err != nil {
				return err
			}
			if refs := stored.GetContents().Refs; len(refs) != 1 || refs[0].Ref.ID.String() != tip {
				return fmt.Errorf("the database of %s has the refs %v, expected main at %s", repository.Name, refs, tip)
			}
		}
		return nil
	})
}

// startWithEarlierLog starts the stopped survivor on the directory earlier, plus its present databases and packs except absentFiles.
func (d *dataLoss) startWithEarlierLog(earlier string, absentFiles map[string]int64) {
	for path := range d.survivor.ListFiles("blobs", "repos") {
		if _, isAbsent := absentFiles[path]; !isAbsent {
			target := filepath.Join(earlier, strings.TrimPrefix(path, d.survivor.DataDirectory))
			require.NoError(d.t, errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.Rename(path, target)))
		}
	}
	d.survivor.RestoreData(earlier)
	d.survivor.Start()
}

// runCommand runs the command line against the gateway.
func (d *dataLoss) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(d.t.Context(), testcluster.GetExecutable(d.t), arguments...)
	command.Env = append(os.Environ(), "GITFLEET_URL="+d.gateway.URL, "GITFLEET_TOKEN="+d.AdminToken)
	output, err := command.CombinedOutput()
	return string(output), err
}

// salvageSurvivor restores what a salvage of the survivor has of namespace, into the namespace "restored".
func (d *dataLoss) salvageSurvivor(namespace string) {
	store := d.t.TempDir()
	d.survivor.Stop()
	output, _ := d.runCommand("salvage", d.survivor.DataDirectory, store) // The callers check what it has saved.
	d.survivor.Start()
	d.survivor.WaitUntilReady()
	restoreOutput, err := d.runCommand("backup", "restore", store, namespace, "--as", "restored")
	d.t.Logf("salvage: %s\nrestore: %s%v", output, restoreOutput, err)
}

// copyCaughtUpSurvivor returns a copy of the survivor's data directory whose log has every write so far.
func (d *dataLoss) copyCaughtUpSurvivor() (earlier string) {
	d.survivor.Restart()
	d.WaitUntilHealthy()
	d.survivor.Kill()
	earlier = d.survivor.CopyData()
	d.survivor.Start()
	d.WaitUntilHealthy()
	return earlier
}

// pruneRecentVersions writes more versions to name than its database retains.
func (d *dataLoss) pruneRecentVersions(name string) (tip string) {
	d.commitFiles(name, housekeeping.RecentVersionCount, 100)
	return d.commitFiles(name, 1, tableUpdateBytes)
}

func listSetAsideNames(copies []api.SetAsideCopy) (names []string) {
	for _, stored := range copies {
		names = append(names, stored.Name)
	}
	return names
}

// waitForRemovedFiles waits until the survivor's replicas have none of files, which are paths in its data directory.
func (d *dataLoss) waitForRemovedFiles(filler string, files map[string]int64) {
	testcluster.WaitUntil(d.t, func() error {
		d.pushCommit(filler, 200<<10)
		for path := range files {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s still exists", path)
			}
		}
		return nil
	})
}

// A snapshot or a repair can give a replica databases that have pruned the versions of its log.
func TestForceRecover_setsAsideTheDatabasesThatAreAheadOfTheLog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	survivor := c.Nodes[0]
	d := &dataLoss{Cluster: c, t: t, survivor: survivor, gateway: survivor, lost: c.Nodes[1:], tree: testcluster.NewWorkTree(t)}
	filler, parent := survivor.CreateRepository("filler/app").Name, survivor.CreateRepository("team/parent")
	tips := map[*api.Repository]string{&parent: d.pushCommit(parent.Name, 100)}
	fork, intactFork := survivor.ForkRepository(parent.Name, "team/fork"), survivor.ForkRepository(parent.Name, "team/intact")
	incomplete, rewound := survivor.CreateRepository("team/incomplete"), survivor.CreateRepository("team/rewound")
	tips[&incomplete], tips[&rewound] = d.pushCommit(incomplete.Name, 100), d.pushCommit(rewound.Name, 100)
	for _, repository := range []*api.Repository{&parent, &fork, &intactFork} {
		tips[repository] = d.commitFiles(repository.Name, 1, 100)
	}
	for range 4 { // A checkpoint appends to a database of this size instead of replacing it.
		tips[&rewound] = d.commitFiles(rewound.Name, 1, 200<<10)
	}
	recoveredTip := tips[&rewound]
	d.waitForStoredTips(filler, tips)
	earlier := d.copyCaughtUpSurvivor()

	completeTip := d.pruneRecentVersions(incomplete.Name)
	tips[&incomplete] = d.commitFiles(incomplete.Name, 1, largeFileBytes)
	c.WaitUntilHealthy()
	absentFiles := survivor.ListFiles("blobs")
	d.commitFiles(parent.Name, 1, largeFileBytes)
	c.WaitUntilHealthy()
	droppedFiles := survivor.ListFiles("blobs")
	maps.DeleteFunc(droppedFiles, func(path string, size int64) bool { return size < largeFileBytes || absentFiles[path] > 0 })
	require.NotEmpty(t, droppedFiles)
	unrecorded := survivor.CreateRepository("team/unrecorded")
	tips[&parent], tips[&fork] = d.pruneRecentVersions(parent.Name), d.pruneRecentVersions(fork.Name)
	tips[&rewound], tips[&unrecorded] = d.commitFiles(rewound.Name, 1, tableUpdateBytes), d.pushCommit(unrecorded.Name, 100)
	d.waitForStoredTips(filler, tips)
	c.WaitUntilHealthy()
	c.KillAll()
	d.startWithEarlierLog(earlier, absentFiles)
	for _, repository := range []api.Repository{parent, fork, incomplete, unrecorded} {
		droppedFiles[filepath.Join(survivor.DataDirectory, "repos", "1", repository.ID+".db")] = 0
	}

	result := d.recoverAllShards()
	require.Equal(t, []string{fork.Name, incomplete.Name, parent.Name}, result.UnreadableRepositories)
	require.Equal(t, []string{"", filler, fork.Name, incomplete.Name, parent.Name, rewound.Name}, listSetAsideNames(result.SetAside))
	require.Equal(t, api.SetAsideCopy{Node: survivor.ID, ID: unrecorded.ID}, result.SetAside[0])
	d.verifyClone(intactFork.Name, tips[&intactFork])
	d.verifyClone(rewound.Name, recoveredTip)
	d.salvageSurvivor("team")
	for name, tip := range map[string]string{"parent": tips[&parent], "fork": tips[&fork], "rewound": tips[&rewound], "incomplete": completeTip} {
		d.verifyClone("restored/"+name, tip)
		survivor.DeleteRepository("restored/" + name)
	}

	// The copies outlast a new history, purges, a restart and the repair of the shard.
	newTip := d.commitFiles(rewound.Name, 2, tableUpdateBytes)
	d.waitForStoredTips(filler, map[*api.Repository]string{&rewound: newTip})
	for _, name := range []string{parent.Name, fork.Name, intactFork.Name, incomplete.Name, "restored/intact"} {
		survivor.DeleteRepository(name)
	}
	survivor.Restart()
	d.waitForRemovedFiles(filler, droppedFiles)
	var search api.ObjectSearchPage
	survivor.Call(http.MethodPost, "/v1/namespaces/team/object-search", api.ObjectSearchRequest{IDs: []string{tips[&parent]}}, &search)
	require.Equal(t, []string{"", fork.Name, incomplete.Name, parent.Name, rewound.Name}, listSetAsideNames(search.SetAside))
	for _, node := range d.lost {
		node.RemoveData()
	}
	startNodes(d.lost...)
	c.WaitUntilHealthy()
	for _, node := range d.lost {
		require.NoDirExists(t, filepath.Join(node.DataDirectory, setaside.DirectoryName))
	}
	store := t.TempDir()
	survivor.Stop()
	d.gateway = d.lost[0]
	output, err := d.runCommand("salvage", survivor.DataDirectory, store)
	require.Error(t, err, "a pack of %s is missing: %s", incomplete.Name, output)
	for repository, tip := range map[*api.Repository]string{&parent: tips[&parent], &rewound: tips[&rewound], &unrecorded: tips[&unrecorded]} {
		match := regexp.MustCompile(`(\S+) has the writes that a forced recovery dropped from repository ` + repository.ID).FindStringSubmatch(output)
		require.NotNil(t, match, "%s in %s", repository.Name, output)
		restoreOutput, err := d.runCommand("backup", "restore", store, match[1], "--as", "later/"+repository.ID)
		if repository == &unrecorded {
			require.Contains(t, restoreOutput, "its lineage is a guess")
		}
		require.Equal(t, repository == &unrecorded, err != nil, restoreOutput)
		d.verifyClone("later/"+repository.ID, tip)
	}
	d.verifyClone(rewound.Name, newTip)
}

func TestForceRecover_listsTheForksOfDroppedVersionsInIntactShards(t *testing.T) {
	d := startDataLossWith(t, testcluster.GetExecutable(t), "--checkpoint-bytes=1MiB")
	parent, filler := d.gateway.CreateRepository(findName("parent", d.rolledBackShard, lossShardCount)), d.createRepository("filler", d.rolledBackShard)
	keptTip := d.pushCommit(parent.Name, 100)
	keptFork := d.forkRepository(parent.Name, "kept", d.intactShard)
	d.waitForStoredTips(filler, map[*api.Repository]string{&parent: d.commitFiles(parent.Name, 1, 100)})
	earlier := d.copyCaughtUpSurvivor()

	d.commitFiles(parent.Name, 1, largeFileBytes)
	brokenFork := d.forkRepository(parent.Name, "broken", d.intactShard)
	forkTip, grandchild := d.commitFiles(brokenFork, 1, 100), d.forkRepository(brokenFork, "grandchild", d.intactShard)
	d.waitForStoredTips(filler, map[*api.Repository]string{&parent: d.pruneRecentVersions(parent.Name)})
	d.WaitUntilHealthy()
	for _, node := range append([]*testcluster.Node{d.survivor}, d.lost...) {
		node.Kill()
	}
	d.startWithEarlierLog(earlier, nil)

	require.Equal(t, []string{brokenFork, grandchild, parent.Name}, d.recoverAllShards().UnreadableRepositories)
	d.verifyClone(keptFork, keptTip)
	d.verifyClone(keptFork, d.commitFiles(keptFork, 1, 100))
	_, err := d.tree.TryGit("push", "--force", d.gateway.GetRemote(brokenFork), "main")
	require.ErrorContains(t, err, "409")
	for _, node := range d.lost {
		node.RemoveData()
	}
	startNodes(d.lost...)
	d.WaitUntilHealthy()
	d.salvageSurvivor("data")
	d.verifyClone(strings.Replace(brokenFork, "data/", "restored/", 1), forkTip)
}

func TestForceRecover_listsTheForksOfALostPack(t *testing.T) {
	d := startDataLoss(t)
	parent := d.createRepository("parent", d.rolledBackShard)
	tip := d.pushCommit(parent, 100)
	earlierFork := d.forkRepository(parent, "earlier", d.intactShard)
	d.commitFiles(parent, 1, largeFileBytes)
	laterFork := d.forkRepository(parent, "later", d.intactShard)
	d.gateway.DeleteRepository(parent)
	d.dropWrites(func() {
		for path := range d.survivor.ListFiles("blobs") {
			require.NoError(t, os.Remove(path))
		}
	})
	require.Equal(t, []string{laterFork}, d.recoverAllShards().UnreadableRepositories)
	d.verifyClone(earlierFork, tip)
}
