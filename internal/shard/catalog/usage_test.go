package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// readUsage returns the usage of namespace as an owner computes it.
func readUsage(c *Catalog, namespace string) model.Usage {
	usage, afterID := c.GetCountedUsage(namespace)
	for afterID != nil {
		afterID = c.ReadUncountedUsage(namespace, *afterID, &usage)
	}
	return usage
}

// requireExactUsage compares the counters and the Files of the records with a scan of the records and extents.
func requireExactUsage(t *testing.T, c *Catalog) {
	expected := map[string]model.Usage{}
	for stored := range c.ListByID(model.RepoID{}) {
		repository := *stored
		repository.Files = model.FileUsage{DeletedRowBytes: stored.Files.DeletedRowBytes}
		for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, stored.State.ID), "") {
			addExtentUsage(&repository.Files, row, 1)
		}
		usage := expected[model.GetNamespace(stored.Name)]
		usage.Add(computeUsage(&repository), 1)
		expected[model.GetNamespace(stored.Name)] = usage
	}
	for namespace := range scanRows[model.Usage](&c.overlay, usageTable, "") {
		require.NotZero(t, expected[namespace], "namespace %s has counters", namespace)
	}
	for namespace, usage := range expected {
		require.Equal(t, usage, readUsage(c, namespace), "namespace %s", namespace)
	}
}

func TestUsage_equalsAScanAfterEveryCommand(t *testing.T) {
	for seed := range uint64(60) {
		random, c := rand.New(rand.NewPCG(seed, 0)), New(MemoryStore{}, 0, nullObserver{})
		for step := range uint64(200) {
			command := generateCommand(random, c)
			if command.Version = model.ClusterVersion4; step >= seed && random.IntN(10) > 0 {
				command.Version = model.ClusterVersion5
			}
			if command.Commit != nil {
				change := &command.Commit.Effect.Change
				change.SizeBytes, change.AddedExtents[0].Size = random.Int64N(3000), 1+random.Int64N(1000)
			}
			if applyNext(t, c, command); c.usage.countedUntil != nil {
				requireExactUsage(t, c)
			}
			if random.IntN(20) == 0 {
				c = New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
			}
		}
	}
}

func createRepositories(t *testing.T, c *Catalog, version model.ClusterVersion, namePrefix string, count int) (ids []model.RepoID) {
	for index := range count {
		ids = append(ids, model.NewRepoID(1))
		repository := &model.Repository{Name: fmt.Sprint(namePrefix, index), ReadOnly: index%100 == 0, State: model.RepoState{ID: ids[index]}}
		require.NoError(t, applyNext(t, c, Command{Version: version, Create: repository}).Err)
	}
	return ids
}

func TestUsage_countsOlderRecordsWhileTheyChange(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	ids := createRepositories(t, c, model.ClusterVersion4, "a/", 5*UsagePageSize)
	push := func(version model.ClusterVersion, id model.RepoID) {
		extent := model.Extent{ID: model.ExtentID{byte(c.GetAppliedIndex()), byte(c.GetAppliedIndex() >> 8)}, Size: 70}
		commit := &Commit{Repo: id, ExpectedSeq: c.GetRepository(id).State.Seq}
		commit.Effect.Change = model.Change{SizeBytes: c.GetRepository(id).SizeBytes + 100, AddedExtents: []model.Extent{extent}}
		require.NoError(t, applyNext(t, c, Command{Version: version, Commit: commit}).Err)
	}
	for _, id := range ids {
		push(model.ClusterVersion4, id)
	}
	for step := range 4 {
		require.Equal(t, step < 3, c.HasUncountedRecords())
		push(model.ClusterVersion5, ids[step])
		requireExactUsage(t, c)
		c = New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
		applyNext(t, c, Command{Version: model.ClusterVersion4, RestoreWindow: 1000, Delete: &ids[step]})
		requireExactUsage(t, c)
	}
	liveCount := int64(len(ids) - 4)
	expected := model.Usage{Live: model.PhaseUsage{RepoCount: liveCount, DiskBytes: 100 * liveCount}, Restorable: model.PhaseUsage{RepoCount: 4, DiskBytes: 800}}
	usage, countedUntil := c.GetCountedUsage("a")
	require.Equal(t, expected, usage)
	require.Nil(t, countedUntil)
}

func TestDeleteNamespace_keepsProtectedLaterAndRestoredRepositories(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	const version = model.ClusterVersion5
	createRepositories(t, c, model.ClusterVersion4, "a/old-", 300)
	createRepositories(t, c, version, "a/new-", 300)
	createRepositories(t, c, version, "ab/", 2)
	job := &NamespaceDeletion{Key: [16]byte{1}, Namespace: "a", MaxLiveIndex: c.GetAppliedIndex(), Audit: new(model.AuditRecord)}
	createRepositories(t, c, version, "a/later-", 2)
	applyNext(t, c, Command{Version: version, RestoreWindow: 1000, Delete: &c.FindRepository("a/old-1").State.ID})
	applyNext(t, c, Command{Version: version, Restore: &Restore{Name: "a/old-1"}})

	for step := range 5 {
		require.Equal(t, step >= 3, c.GetDeletionProgress(job.Key).IsComplete)
		require.NoError(t, applyNext(t, c, Command{Version: version, DeleteNamespace: job, SkipsProtected: true, RestoreWindow: 1000}).Err)
		c = New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
	}
	progress := c.GetDeletionProgress(job.Key)
	require.Equal(t, []int{593, 6}, []int{progress.DeletedCount, progress.SkippedCount})
	var names []string
	for repository := range c.ListByName("", "") {
		names = append(names, repository.Name)
	}
	require.Equal(t, []string{"a/later-0", "a/later-1", "a/new-0", "a/new-100", "a/new-200", "a/old-0", "a/old-1", "a/old-100", "a/old-200", "ab/0", "ab/1"}, names)
	auditedNames := map[string]bool{}
	for _, record := range c.ListAuditRecords("a", 0) {
		auditedNames[record.RepoName] = true
	}
	require.Len(t, auditedNames, 593)
	requireExactUsage(t, c)

	applyNext(t, c, Command{Version: version, PinRebuild: &PinRebuild{Epoch: 1}})
	later := &NamespaceDeletion{Key: [16]byte{2}, Namespace: "a", MaxLiveIndex: c.GetAppliedIndex()}
	require.Equal(t, status.Conflict, status.GetCode(applyNext(t, c, Command{Version: version, DeleteNamespace: later}).Err))
}
