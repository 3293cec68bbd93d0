package backup

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// commitUntilStopped commits to name through every node in turn, and returns the last acknowledged commit.
// Each commit descends from all earlier ones.
func (f *fixture) commitUntilStopped(name string, isStopped *atomic.Bool, acknowledgedCount *atomic.Int64) (acknowledgedID string) {
	for index := 0; !isStopped.Load(); index++ {
		content := testcluster.GenerateBytes(uint64(index), []int{inlineBytes, inlineBytes, rowBytes}[index%3])
		request := api.CommitRequest{
			Land: true, Message: "Change a file", Author: api.Signature{Name: "Test", Email: "test@example.com"},
			Changes: []api.FileChange{{Path: "file", ContentBase64: content}},
		}
		var commit api.Commit
		if f.Nodes[index%len(f.Nodes)].TryCall(http.MethodPost, "/v1/repos/"+name+"/commits", request, &commit) == nil {
			acknowledgedID = commit.ID
			acknowledgedCount.Add(1)
		}
	}
	return acknowledgedID
}

func TestSalvage_findsEachAcknowledgedWriteOnTwoDisksAfterACrashUnderLoad(t *testing.T) {
	t.Parallel()
	f, names := startSalvageFixture(t, 3, 2), []string{"app", "fork", "grandchild"}
	f.Nodes[0].CreateRepository("team/app")
	var isStopped atomic.Bool
	var acknowledgedCount atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isStopped.Store(true)
	acknowledgedIDs := make([]string, len(names))
	for index, name := range names {
		if index > 0 {
			f.forkRepository("team/"+names[index-1], api.ForkRequest{Name: "team/" + name})
		}
		firstID := f.commitFile("team/"+name, inlineBytes)
		writers.Go(func() {
			acknowledgedIDs[index] = cmp.Or(f.commitUntilStopped("team/"+name, &isStopped, &acknowledgedCount), firstID)
		})
	}
	waitForWrites := func() {
		expectedCount := acknowledgedCount.Load() + 60
		testcluster.WaitUntil(t, func() error {
			if count := acknowledgedCount.Load(); count < expectedCount {
				return fmt.Errorf("%d writes are acknowledged, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	waitForWrites()
	owner := f.GetOwner("team/app")
	owner.Kill()
	waitForWrites()
	owner.Start()
	waitForWrites()
	f.KillAll()
	isStopped.Store(true)
	writers.Wait()

	target, copyCounts := startSalvageFixture(t, 1, 1), make([]int, len(names))
	for _, node := range f.Nodes {
		// A node that was catching up may lack a file, which the counts below allow for.
		report, _ := f.salvageDirectory(node.DataDirectory)
		restored, err := runBackupCommand[backup.RestoreReport](t, target.buildEnvironment(), "restore", f.directory, "team", "--backup", report.ID, "--as", node.ID)
		require.Equal(t, report.RepositoryCount, restored.RestoredCount, "%v", err)
		for index, name := range names {
			if target.Nodes[0].Send(http.MethodGet, "/v1/repos/"+node.ID+"/"+name+"/commits/"+acknowledgedIDs[index], nil).StatusCode == http.StatusOK {
				testcluster.CloneWorkTree(t, target.getRemote(node.ID+"/"+name)).RunGit("merge-base", "--is-ancestor", acknowledgedIDs[index], "main")
				copyCounts[index]++
			}
		}
	}
	require.GreaterOrEqual(t, slices.Min(copyCounts), 2, "copies of the last acknowledged commits of %v: %v", names, copyCounts)
}
