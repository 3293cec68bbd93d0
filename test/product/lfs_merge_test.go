package product

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestLFS_rejectedMergeCopiesNoObject(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	node := f.Nodes[0]
	// The second pack is spooled, and reduced by a squash.
	for name, fillerBytes := range map[string]int{"team/small": 10, "team/large": 3 << 20} {
		node.CreateRepository(name)
		maintainer := testcluster.NewWorkTree(t)
		start := maintainer.CommitFile("README", nil)
		maintainer.RunGit("push", node.GetRemote(name), "main")
		fork, content := node.ForkRepository(name, name+"-fork").Name, []byte("weights")
		agent := testcluster.CloneWorkTree(t, node.GetRemote(fork))
		agent.CommitFile("filler", testcluster.GenerateBytes(1, fillerBytes))
		agent.CommitFile("model", f.uploadLFSObject(fork, content).Encode())
		agent.RunGit("push")
		maintainer.CommitFile("model", []byte("conflicting"))
		maintainer.RunGit("push", node.GetRemote(name), "main")

		path, request := "/v1/repos/"+name+"/merges", api.MergeRequest{SourceRepo: fork, SourceRef: "main"}
		for _, request.Strategy = range []string{api.StrategyFastForward, api.StrategyMerge, api.StrategyRebase, api.StrategySquash} {
			require.Equal(t, http.StatusConflict, node.Send(http.MethodPost, path, request).StatusCode, request.Strategy)
		}
		var repository api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
		require.False(t, repository.RequireLFSObjects)
		f.requireNoLFSObjects(name, content)

		maintainer.RunGit("push", "--force", node.GetRemote(name), start+":refs/heads/main")
		response, err := node.TrySend(http.MethodPost, path, request, http.Header{api.IdempotencyKeyHeader: {name}})
		require.NoError(t, err)
		require.Equal(t, http.StatusCreated, response.StatusCode)
		f.requireLFSObjects(name, content)
	}
}

// startLFSMergeFixture returns a node with the repository team/base, which has one commit, and its fork team/agent.
func startLFSMergeFixture(t *testing.T) *fixture {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	f.Nodes[0].CreateRepository("team/base")
	f.createCommit("team/base", newOrphanRequest("main", "README", "text"))
	f.Nodes[0].ForkRepository("team/base", "team/agent")
	return f
}

// commitLFSFile uploads content, and commits its pointer to the main of the repository name.
func (f *fixture) commitLFSFile(name, path string, content []byte) string {
	f.t.Helper()
	return f.appendCommit(name, "main", api.FileChange{Path: path, ContentBase64: f.uploadLFSObject(name, content).Encode()})
}

func (f *fixture) appendCommit(name, branch string, changes ...api.FileChange) string {
	f.t.Helper()
	tip, err := f.admin.GetCommit(f.t.Context(), name, branch)
	require.NoError(f.t, err)
	request := newCommitRequest(branch, tip.ID, "", "")
	request.Changes = changes
	return f.createCommit(name, request)
}

func (f *fixture) readRecord(name string) (repository api.Repository) {
	f.t.Helper()
	f.Nodes[0].Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
	return repository
}

func (f *fixture) mergeMain(source, target, strategy, branch string) (*api.Merge, error) {
	return f.admin.CreateMerge(f.t.Context(), target, api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: strategy, Branch: branch})
}

func TestLFS_mergeCopiesTheObjectsOfCommitsThatTheTargetHasElsewhere(t *testing.T) {
	f, content := startLFSMergeFixture(t), []byte("uploaded late")
	f.appendCommit("team/agent", "main", api.FileChange{Path: "model", ContentBase64: testcluster.NewLFSPointer(content).Encode()})
	_, err := f.mergeMain("team/agent", "team/base", api.StrategyFastForward, "results/agent")
	require.NoError(t, err)
	f.uploadLFSObject("team/agent", content)
	// The first target has every commit of its merge, and the second lacks one.
	for _, target := range []string{f.Nodes[0].ForkRepository("team/base", "team/copy").Name, "team/base"} {
		_, err = f.mergeMain("team/agent", target, api.StrategyMerge, "main")
		require.NoError(t, err)
		f.requireLFSObjects(target, content)
		require.True(t, f.readRecord(target).RequireLFSObjects)
		f.commitLFSFile("team/agent", target, []byte(target))
	}
}

func TestLFS_mergeFromTheParentSharesALargeObject(t *testing.T) {
	f := startLFSMergeFixture(t)
	f.Nodes[0].Call(http.MethodPatch, "/v1/repos/team/agent", api.UpdateRequest{MaxBytes: new(int64(1 << 20))}, nil)
	content := testcluster.GenerateBytes(1, 2<<20)
	f.commitLFSFile("team/base", "model", content)
	_, err := f.mergeMain("team/base", "team/agent", api.StrategyFastForward, "main")
	require.NoError(t, err)
	f.requireLFSObjects("team/agent", content)
	require.True(t, f.readRecord("team/agent").RequireLFSObjects)
}

func TestLFS_mergeFromAParentThatHasCollectedTheForkPoint(t *testing.T) {
	f := startLFSMergeFixture(t)
	node := f.Nodes[0]
	start := f.commitLFSFile("team/base", "model", []byte("weights"))
	author := testcluster.CloneWorkTree(t, node.GetRemote("team/base"))
	author.CommitFile("topic", nil)
	author.RunGit("push", "origin", "HEAD:topic")
	node.Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/task", Ref: "topic"}, nil)
	f.appendCommit("team/task", "topic", api.FileChange{Path: "work", ContentBase64: []byte("text")})
	author.RunGit("push", "origin", ":topic")
	node.Call(http.MethodPost, "/v1/repos/team/base/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
	author.RunGit("reset", "--hard", start)
	author.CommitFile("large", testcluster.GenerateBytes(1, 100<<10))
	author.RunGit("push")
	_, err := f.mergeMain("team/base", "team/task", api.StrategyMerge, "topic")
	require.NoError(t, err)
}

func TestLFS_repeatedSquashChangesNothing(t *testing.T) {
	f := startLFSMergeFixture(t)
	f.commitLFSFile("team/agent", "model", []byte("draft"))
	f.commitLFSFile("team/agent", "model", []byte("final"))
	first, err := f.mergeMain("team/agent", "team/base", api.StrategySquash, "main")
	require.NoError(t, err)
	second, err := f.mergeMain("team/agent", "team/base", api.StrategySquash, "main")
	require.NoError(t, err)
	require.Equal(t, api.Merge{ID: first.ID, PreviousID: api.NullString(first.ID)}, *second)
}

func TestLFS_mergeThatALateCheckRefusesChangesNothing(t *testing.T) {
	f := startLFSMergeFixture(t)
	node, contents := f.Nodes[0], [][]byte{testcluster.GenerateBytes(1, 400_000), testcluster.GenerateBytes(2, 400_000)}
	node.Call(http.MethodPatch, "/v1/repos/team/agent", api.UpdateRequest{RequireLFSObjects: new(false)}, nil)
	for index, content := range contents {
		f.commitLFSFile("team/agent", fmt.Sprint("model", index), content)
	}
	f.appendCommit("team/agent", "main", api.FileChange{Path: "filler", ContentBase64: testcluster.GenerateBytes(3, 300_000)},
		api.FileChange{Path: "external", ContentBase64: testcluster.NewLFSPointer([]byte("external")).Encode()})
	for _, test := range []struct {
		update           api.UpdateRequest
		branch, expected string
	}{
		{api.UpdateRequest{MaxBytes: new(int64(500_000))}, "main", "quota exceeded"},
		{api.UpdateRequest{MaxBytes: new(int64(1_000_000))}, "main", "quota exceeded"},
		{api.UpdateRequest{MaxBytes: new(int64(1_200_000))}, "main/below", "cannot create"},
		{api.UpdateRequest{RequireLFSObjects: new(true)}, "main", `missing LFS object: "external"`},
	} {
		node.Call(http.MethodPatch, "/v1/repos/team/base", test.update, nil)
		before := f.readRecord("team/base")
		_, err := f.mergeMain("team/agent", "team/base", api.StrategyFastForward, test.branch)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, before, f.readRecord("team/base"), test.expected)
		f.requireNoLFSObjects("team/base", contents...)
	}

	node.CreateRepository("team/unset")
	_, err := f.mergeMain("team/agent", "team/unset", api.StrategyFastForward, "main")
	require.NoError(t, err, "the copies must not turn on the setting that refuses their merge")
	f.requireLFSObjects("team/unset", contents...)
	require.False(t, f.readRecord("team/unset").RequireLFSObjects)
}

func TestKnownIssue_mergeThatLosesARaceLeavesItsLFSObjects(t *testing.T) {
	f := startLFSMergeFixture(t)
	node, sources := f.Nodes[0], []string{"team/agent", f.Nodes[0].ForkRepository("team/base", "team/other").Name}
	f.commitLFSFile(sources[0], "model", testcluster.GenerateBytes(1, 3<<20))
	f.commitLFSFile(sources[1], "model", testcluster.GenerateBytes(2, 3<<20))
	// Only one of two concurrent fast-forwards succeeds. The issue shows if both have passed their dry runs.
	knownbug.ExpectFailure(t, "a merge that loses a race leaves the LFS objects that it has copied", func(t require.TestingT) {
		for attempt := range 100 {
			target := node.ForkRepository("team/base", fmt.Sprint("team/target", attempt)).Name
			var merges sync.WaitGroup
			for _, source := range sources {
				merges.Go(func() { _, _ = f.mergeMain(source, target, api.StrategyFastForward, "main") })
			}
			merges.Wait()
			require.Less(t, f.readRecord(target).SizeBytes, int64(4<<20))
		}
	})
}
