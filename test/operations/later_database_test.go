package operations

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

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

// A snapshot or a repair can give a replica databases that have pruned the versions of its log.
func TestForceRecover_advancesToTheLaterVersionsOfTheDatabases(t *testing.T) {
	t.Parallel()
	const rowBytes = 2 * model.MaxInlinePackBytes // A checkpoint updates the tables for such a pack.
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	survivor := c.Nodes[0]
	d := &dataLoss{Cluster: c, t: t, survivor: survivor, gateway: survivor, lost: c.Nodes[1:], tree: testcluster.NewWorkTree(t)}
	filler, parent := survivor.CreateRepository("team/filler").Name, survivor.CreateRepository("team/parent")
	tips := map[*api.Repository]string{&parent: d.pushCommit(parent.Name, largeFileBytes)}
	fork, updated := survivor.ForkRepository(parent.Name, "team/fork"), survivor.ForkRepository(parent.Name, "team/updated")
	incomplete := survivor.CreateRepository("team/incomplete")
	tips[&incomplete] = d.pushCommit(incomplete.Name, 100)
	for _, repository := range []*api.Repository{&parent, &fork, &updated} {
		tips[repository] = d.commitFiles(repository.Name, 1, 100)
	}
	d.waitForStoredTips(filler, tips)
	survivor.Restart()
	c.WaitUntilHealthy()
	survivor.Kill()
	earlier := survivor.CopyData()
	survivor.Start()
	survivor.WaitUntilReady()

	d.pushCommit(incomplete.Name, largeFileBytes)
	c.WaitUntilHealthy()
	absentFiles := survivor.ListFiles("blobs")
	d.commitFiles(parent.Name, 1, largeFileBytes)
	// This merge gives the fork another lineage.
	survivor.Call(http.MethodPost, "/v1/repos/"+updated.Name+"/merges", api.MergeRequest{SourceRepo: parent.Name, SourceRef: "main", Strategy: "merge"}, nil)
	for repository := range tips {
		d.commitFiles(repository.Name, housekeeping.RecentVersionCount, 100)
		tips[repository] = d.commitFiles(repository.Name, 1, rowBytes)
	}
	d.waitForStoredTips(filler, tips)
	c.WaitUntilHealthy()
	c.KillAll()
	d.startWithEarlierLog(earlier, absentFiles)

	require.Equal(t, []string{incomplete.Name, updated.Name}, d.recoverAllShards().UnreadableRepositories)
	d.waitForLogLine(incomplete.Name + ".* which this node lacks")
	d.waitForLogLine(updated.Name + ".* which the lineage lacks")
	d.verifyClone(parent.Name, tips[&parent])
	d.verifyClone(fork.Name, tips[&fork])
	for _, repository := range []api.Repository{incomplete, updated} {
		survivor.Call(http.MethodDelete, "/v1/repos/"+repository.Name+"?purge=true", nil, nil)
	}
	parentTip, forkTip := d.commitFiles(parent.Name, 1, rowBytes), d.commitFiles(fork.Name, 1, rowBytes)
	survivor.Restart()
	for _, node := range d.lost {
		node.RemoveData()
	}
	startNodes(d.lost...)
	c.WaitUntilHealthy()
	survivor.Kill()
	d.gateway = d.lost[0]
	d.verifyClone(parent.Name, parentTip)
	d.verifyClone(fork.Name, forkTip)
}
