package product

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestMerges(t *testing.T) {
	startFixture(t).runSubtests(map[string]func(*fixture, string){
		"strategies":  testMergeStrategies,
		"authors":     testMergeAndCommitAuthors,
		"limit":       testMergeAboveTheCommitLimit,
		"refusals":    testMergeRefusals,
		"transfer":    testMergeTransfersOnlyMissingObjects,
		"sharing":     testMergeFromParentSharesLayers,
		"copying":     testMergeFromParentCopiesUnrelatedRoot,
		"pins":        testMergeFromParentPinsOnlyWhatItShares,
		"replaced":    testMergeHidesReplacedCommits,
		"concurrent":  testLargeMergesRunConcurrently,
		"sha256":      testMergeWithSHA256,
		"commits":     testCommitLandsOnCurrentTip,
		"paths":       testCommitLandingChecksExactlyItsPaths,
		"overwrite":   testCommitLandingWithoutParentNeverConflicts,
		"refs":        testRefChanges,
		"cli":         testCommandLineMergesAndReads,
		"forks":       testForkListing,
		"permissions": testMergeNeedsReadableSource,
	})
}

func (f *fixture) createMerge(name string, input api.MergeRequest) *api.Merge {
	f.t.Helper()
	return new(decodeJSON[api.Merge](f.t, f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/"+name+"/merges", input)))
}

// requireError returns the error of a request by the admin token.
func (f *fixture) requireError(expectedStatus int, method, path string, body any) api.Error {
	f.t.Helper()
	return decodeJSON[api.ErrorResponse](f.t, f.requireStatus(expectedStatus, f.AdminToken, method, "/v1/repos/"+path, body)).Error
}

// appendFile commits one file on top of main.
func (f *fixture) appendFile(name, path string, content []byte) string {
	f.t.Helper()
	input := newCommitRequest("main", "", path, "")
	input.Land, input.Changes[0].Content, input.Changes[0].ContentBase64 = true, nil, content
	return f.createCommit(name, input)
}

func (f *fixture) getSizeBytes(name string) int64 {
	f.t.Helper()
	repository, err := f.admin.GetRepository(f.t.Context(), name)
	require.NoError(f.t, err)
	return repository.SizeBytes
}

// requireIntact clones a repository in several ways, and returns the complete clone.
func (f *fixture) requireIntact(name string) *testcluster.WorkTree {
	f.t.Helper()
	f.cloneRepository(name, "--depth=1").RunGit("fsck", "--strict")
	f.cloneRepository(name, "--filter=blob:none").RunGit("log", "--stat")
	clone := f.cloneRepository(name)
	require.Empty(f.t, clone.RunGit("fsck", "--strict", "--unreachable"))
	return clone
}

// requireHidden checks that neither REST nor Git reads the objects ids.
func (f *fixture) requireHidden(name string, ids ...string) {
	f.t.Helper()
	w := testcluster.NewWorkTree(f.t)
	for _, id := range ids {
		f.requireError(404, "GET", name+"/raw?ref="+id, nil)
		_, err := w.TryGit("fetch", f.getNode(0).GetRemote(name), id)
		require.ErrorContains(f.t, err, "not our ref")
	}
}

func testMergeStrategies(f *fixture, namespace string) {
	t, source := f.t, namespace+"/source"
	base := f.createWithLines(source)
	f.appendFile(source, "lines", []byte(formatNumberedLines(2)))
	topic := f.appendFile(source, "new", []byte("new\n"))
	for index, strategy := range strings.Fields("fast_forward merge squash rebase fast_forward merge squash rebase") {
		name, input := fmt.Sprint(namespace, "/target-", index), api.MergeRequest{SourceRef: "main", Branch: "target", Strategy: strategy}
		fork := api.ForkRequest{Name: name}
		if index >= 4 {
			fork.Commit, input.SourceRepo = base, source
		}
		f.getNode(0).Call(http.MethodPost, "/v1/repos/"+source+"/forks", fork, nil)
		f.getNode(1).Call(http.MethodPut, "/v1/repos/"+name+"/refs/heads/target", api.RefRequest{Target: base}, nil)
		tip, expectedLines := base, formatNumberedLines(2)
		if strategy != api.StrategyFastForward {
			tip, expectedLines = f.createCommit(name, newCommitRequest("target", base, "lines", formatNumberedLines(15))), formatNumberedLines(2, 15)
		}
		input.ExpectedTip = tip
		merged := f.createMerge(name, input)
		commit := f.readCommit(name, "target")
		require.Equal(t, &api.Merge{ID: commit.ID, PreviousID: api.NullString(tip)}, merged)
		switch strategy {
		case api.StrategyFastForward:
			require.Equal(t, topic, commit.ID)
		case api.StrategyMerge:
			require.Equal(t, []string{tip, topic}, commit.Parents)
			require.Regexp(t, `^Merge main (of \S+ )?into target\n$`, commit.Message)
		case api.StrategySquash:
			require.Equal(t, []string{tip}, commit.Parents)
		case api.StrategyRebase:
			require.Equal(t, []string{tip}, f.readCommit(name, commit.Parents[0]).Parents)
		}
		require.Equal(t, expectedLines+"new", f.requireIntact(name).RunGit("show", "origin/target:lines", "origin/target:new"))
		input.ExpectedTip = ""
		require.Equal(t, &api.Merge{ID: commit.ID, PreviousID: api.NullString(commit.ID)}, f.createMerge(name, input))
	}
}

func testMergeRefusals(f *fixture, namespace string) {
	t, name, fork := f.t, namespace+"/app", namespace+"/fork"
	base := f.createWithLines(name)
	f.getNode(0).ForkRepository(name, fork)
	clean := f.appendFile(fork, "clean", []byte("clean\n"))
	var tip, conflicting string
	for _, path := range []string{"lines", "a/b"} {
		tip, conflicting = f.appendFile(name, path, []byte("ours\n")), f.appendFile(fork, path, []byte("theirs\n"))
	}
	failure := f.requireError(409, "POST", name+"/merges", api.MergeRequest{SourceRepo: fork, SourceRef: "main", Strategy: "squash"})
	require.Equal(t, api.Error{Code: "merge_conflict", Message: failure.Message, CurrentTip: tip, Paths: []string{"a/b", "lines"}}, failure)
	for expected, input := range map[string]api.MergeRequest{
		"409 is not at expected_tip":   {SourceRepo: fork, SourceRef: clean, Strategy: "merge", ExpectedTip: base},
		"409 that the source lacks":    {SourceRepo: fork, SourceRef: clean, Strategy: "fast_forward"},
		"400 \"mian\" does not exist":  {SourceRepo: fork, SourceRef: clean, Strategy: "merge", Branch: "mian"},
		"400 source_ref: ":             {SourceRef: clean, Strategy: "merge"},
		"400 source_ref is required":   {Strategy: "merge"},
		"400 expected fast_forward":    {SourceRef: "main", Strategy: "ours"},
		"400 expected a commit":        {SourceRepo: fork, SourceRef: f.readCommit(fork, clean).Tree, Strategy: "rebase"},
		"400 author.name":              {SourceRef: "main", Strategy: "merge", Author: api.Signature{Name: "a\nparent b", Email: "c"}},
		"404 " + namespace + "/absent": {SourceRepo: namespace + "/absent", SourceRef: "main", Strategy: "merge"},
	} {
		response := f.sendRequest(f.AdminToken, "POST", "/v1/repos/"+name+"/merges", input)
		require.Equal(t, expected[:3], fmt.Sprint(response.StatusCode), "%s", response.Body)
		require.Contains(t, decodeJSON[api.ErrorResponse](t, response.Body).Error.Message, expected[4:])
	}
	require.Equal(t, tip, f.readCommit(name, "main").ID)
	f.requireHidden(name, clean, conflicting)

	// A repetition returns the first result, although the source is gone and the branch has moved.
	ctx := client.WithIdempotencyKey(t.Context(), namespace)
	input := api.MergeRequest{SourceRepo: fork, SourceRef: clean, Strategy: "squash", ExpectedTip: tip, Message: "Squash", Author: api.Signature{Name: "A", Email: "a@example.com"}}
	first, err := f.admin.CreateMerge(ctx, name, input)
	require.NoError(t, err)
	f.getNode(0).DeleteRepository(fork)
	f.appendFile(name, "clean", []byte("later\n"))
	second, err := f.admin.CreateMerge(ctx, name, input)
	require.NoError(t, err)
	require.Equal(t, first, second)
	require.Equal(t, "A Squash", f.requireIntact(name).RunGit("log", "-1", "--format=%an %s", first.ID))
}

func testMergeTransfersOnlyMissingObjects(f *fixture, namespace string) {
	t, source, target := f.t, namespace+"/source", namespace+"/target"
	history := gittest.NewRepository(t, object.SHA1)
	const largeBytes = 3 << 20
	history.AddCommits(1, 1, 400)
	common := testcluster.CloneWorkTree(t, history.Directory)
	common.CommitFile("common", testcluster.GenerateBytes(0, largeBytes))
	common.RunGit("push", history.Directory, "main")
	for _, name := range []string{target, source} {
		f.getNode(0).CreateRepository(name)
		history.AddCommits(150, 1, 400)
		history.RunGit("push", f.getNode(0).GetRemote(name), "main")
	}
	merged := f.appendFile(source, "large", testcluster.GenerateBytes(1, largeBytes))
	later := f.appendFile(source, "later", []byte("later\n"))
	f.appendFile(target, "own", []byte("own\n"))
	sizeBefore := f.getSizeBytes(target)
	f.createMerge(target, api.MergeRequest{SourceRepo: source, SourceRef: merged, Strategy: "merge"})
	require.InDelta(t, largeBytes, f.getSizeBytes(target)-sizeBefore, largeBytes/10)
	f.getNode(0).DeleteRepository(source)
	f.requireIntact(target)
	f.requireHidden(target, later)
}

func testMergeFromParentSharesLayers(f *fixture, namespace string) {
	t, parent := f.t, namespace+"/parent"
	f.createWithLines(parent)
	upstream := f.cloneRepository(parent)
	forkPoint := upstream.CommitFile("baseline", testcluster.GenerateBytes(0, 2<<20))
	upstream.RunGit("tag", "--annotate", "--message=Old", "old")
	upstream.RunGit("push", "origin", "main", "old")
	forks := []api.ForkRequest{{Name: "whole"}, {Name: "restricted", Ref: "main"}, {Name: "tags", Ref: "main", KeepTags: true}}
	for index := range forks {
		forks[index].Name = namespace + "/" + forks[index].Name
		f.getNode(0).Call(http.MethodPost, "/v1/repos/"+parent+"/forks", forks[index], nil)
	}
	var names, hidden []string
	for round, strategy := range []string{"fast_forward", "merge", "merge", "merge", "rebase", "squash"} {
		upstream.CommitFile(fmt.Sprint("update/", round), testcluster.GenerateBytes(uint64(1+round), 200<<10<<(round%4)))
		secret := upstream.CommitFile("secret", fmt.Append(nil, "secret ", round))
		hidden = append(hidden, secret, upstream.RunGit("rev-parse", "HEAD:secret"))
		upstream.RunGit("reset", "--hard", "HEAD~")
		upstream.RunGit("push", "origin", "main", fmt.Sprintf("%s:refs/heads/secret-%d", secret, round))
		for _, fork := range forks {
			if round >= 2 {
				f.getNode(0).Call(http.MethodPost, "/v1/repos/"+fork.Name+"/gc", `{"prune": "now"}`, nil)
			}
			sizeBefore := f.getSizeBytes(fork.Name)
			f.createMerge(fork.Name, api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: strategy})
			f.appendFile(fork.Name, "own", fmt.Append(nil, round))
			copiedBytes := map[string]int64{"rebase": 200 << 10, "squash": 400 << 10}[strategy]
			require.Less(t, f.getSizeBytes(fork.Name)-sizeBefore, copiedBytes+4<<10, "%s after %s", fork.Name, strategy)
			if round == 1 {
				names = append(names, fork.Name, f.getNode(0).ForkRepository(fork.Name, fork.Name+"-child").Name)
			}
		}
	}
	f.getNode(0).DeleteRepository(parent)
	for _, name := range names {
		clone := f.requireIntact(name)
		require.NotContains(t, clone.RunGit("ls-remote"), "secret")
		f.requireHidden(name, hidden...)
		clone.RunGit("mv", "update/1", "moved")
		clone.CommitFile("update/0", append(testcluster.GenerateBytes(1, 200<<10), "edit"...))
		clone.RunGit("push")
	}
	for _, fork := range forks {
		require.Equal(t, forkPoint, decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+fork.Name+"/compare", nil)).Base)
		f.getNode(0).DeleteRepository(fork.Name)
	}
	f.requireIntact(names[1])
}

func testMergeHidesReplacedCommits(f *fixture, namespace string) {
	t := f.t
	for index, size := range []int{10, 100 << 10, 2 << 20} {
		source := fmt.Sprint(namespace, "/source-", index)
		f.createWithLines(source)
		w := f.cloneRepository(source)
		base := w.RunGit("rev-parse", "HEAD")
		// The final version of "data" is stored as a delta against a version that only the source's history has.
		data := testcluster.GenerateBytes(uint64(index), size)
		first := w.CommitFile("directory/data", append([]byte("password"), data...))
		intermediateBlob := w.RunGit("rev-parse", "HEAD:directory/data")
		w.CommitFile("directory/data", data)
		last := w.CommitFile("lines", []byte(formatNumberedLines(2)))
		w.RunGit("push")
		replaced := append(strings.Fields(w.RunGit("rev-parse", "HEAD^{tree}", "HEAD:lines")), first, last)
		for strategy, hidden := range map[string][]string{"rebase": replaced, "squash": append([]string{intermediateBlob}, replaced...)} {
			target := source + "-" + strategy
			f.getNode(0).Call(http.MethodPost, "/v1/repos/"+source+"/forks", api.ForkRequest{Name: target, Commit: base}, nil)
			f.appendFile(target, "lines", []byte(formatNumberedLines(15)))
			f.createMerge(target, api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: strategy})
			f.requireHidden(target, hidden...)
			clone := f.requireIntact(target)
			require.Equal(t, w.RunGit("rev-parse", "HEAD:directory"), clone.RunGit("rev-parse", "HEAD:directory"))
			require.Equal(t, formatNumberedLines(2, 15), clone.RunGit("show", "HEAD:lines")+"\n")
		}
	}
}

// Each rebase would fast-forward while its pack is uploaded, but only the first one still can afterwards.
func testLargeMergesRunConcurrently(f *fixture, namespace string) {
	t, target := f.t, namespace+"/target"
	f.createWithLines(target)
	var inputs []api.MergeRequest
	for index, strategy := range []string{"rebase", "rebase", "rebase", "squash"} {
		source := f.getNode(0).ForkRepository(target, fmt.Sprint(namespace, "/source-", index)).Name
		commit := f.appendFile(source, fmt.Sprint("data/", index), testcluster.GenerateBytes(uint64(index), 1200<<10))
		inputs = append(inputs, api.MergeRequest{SourceRepo: source, SourceRef: commit, Strategy: strategy})
	}
	results := make([]*api.Merge, len(inputs))
	var merges errgroup.Group
	for index, input := range inputs {
		merges.Go(func() (err error) {
			results[index], err = f.admin.CreateMerge(t.Context(), target, input)
			return err
		})
	}
	require.NoError(t, merges.Wait())
	for index, input := range inputs {
		if results[index].ID != input.SourceRef {
			f.requireHidden(target, input.SourceRef)
		}
	}
	require.Equal(t, "data/0\ndata/1\ndata/2\ndata/3\nlines", f.requireIntact(target).RunGit("ls-files"))
}

func testMergeFromParentCopiesUnrelatedRoot(f *fixture, namespace string) {
	t, parent, fork := f.t, namespace+"/parent", namespace+"/fork"
	side := newCommitRequest("side", f.createWithLines(parent), "side", "side\n")
	side.CreateBranch = true
	f.createCommit(parent, side)
	f.getNode(0).Call(http.MethodPost, "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: fork, Ref: "side"}, nil)
	f.appendFile(parent, "update", testcluster.GenerateBytes(1, 200<<10))
	f.createMerge(fork, api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: "merge"})
	require.Equal(t, "lines\nside\nupdate", f.requireIntact(fork).RunGit("ls-files"))
}

func testMergeFromParentPinsOnlyWhatItShares(f *fixture, namespace string) {
	t, node, parent := f.t, f.Nodes[0], namespace+"/parent"
	base := f.createWithLines(parent)
	diverged, behind, foreign := namespace+"/diverged", namespace+"/behind", namespace+"-other/fork"
	for _, fork := range []string{diverged, behind, foreign} {
		node.ForkRepository(parent, fork)
	}
	f.appendFile(diverged, "own", []byte("own"))
	f.appendFile(parent, "mistake", testcluster.GenerateBytes(1, 200<<10))
	input := api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: "fast_forward"}
	f.requireError(409, "POST", diverged+"/merges", input)
	input.Strategy = "rebase"
	f.createMerge(diverged, input)
	f.createMerge(behind, input)
	input.Branch = "new"
	f.createMerge(foreign, input)
	require.Zero(t, f.getSizeBytes(behind)+f.getSizeBytes(foreign))

	// Without its copy of the mistake, only a pin could make the diverged fork count.
	f.requireIntact(diverged).RunGit("push", "--force", node.GetRemote(diverged), base+":refs/heads/main")
	pruneNow(node, diverged)
	f.requireIntact(parent).RunGit("push", "--force", node.GetRemote(parent), base+":refs/heads/main")
	require.Equal(t, []string{foreign, behind}, pruneNow(node, parent).RetainingForkNames)
	token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: namespace, Access: api.AccessWrite})
	require.NoError(t, err)
	result := decodeJSON[api.GarbageCollection](t, f.requireStatus(200, token.Token, "POST", "/v1/repos/"+parent+"/gc", nil))
	require.Equal(t, 2, result.RetainingForks)
	require.Equal(t, []string{behind}, result.RetainingForkNames)
}

func testMergeWithSHA256(f *fixture, namespace string) {
	t, name, fork := f.t, namespace+"/app", namespace+"/fork"
	f.getNode(0).Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, ObjectFormat: "sha256"}, nil)
	f.createCommit(name, newCommitRequest("main", "", "lines", formatNumberedLines()))
	f.getNode(0).ForkRepository(name, fork)
	f.appendFile(name, "lines", []byte(formatNumberedLines(1)))
	f.appendFile(fork, "lines", []byte(formatNumberedLines(9)))
	f.createMerge(name, api.MergeRequest{SourceRepo: fork, SourceRef: "main", Strategy: "rebase"})
	require.Equal(t, formatNumberedLines(1, 9), f.requireIntact(name).RunGit("show", "HEAD:lines")+"\n")
	f.createWithLines(namespace + "/sha1")
	failure := f.requireError(400, "POST", namespace+"/sha1/merges", api.MergeRequest{SourceRepo: fork, SourceRef: "main", Strategy: "merge"})
	require.Contains(t, failure.Message, "object format")
}

func testCommitLandsOnCurrentTip(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	base := f.createWithLines(name)
	tip := f.appendFile(name, "lines", []byte(formatNumberedLines(1)))
	input := newCommitRequest("main", base, "other", "other\n")
	require.Equal(t, tip, f.requireError(409, "POST", name+"/commits", input).CurrentTip)
	input.Land = true
	for range 2 {
		landed, err := f.admin.CreateCommit(client.WithIdempotencyKey(t.Context(), namespace), name, input)
		require.NoError(t, err)
		require.Equal(t, []string{tip}, landed.Parents)
		require.Equal(t, f.readCommit(name, "main"), landed)
	}

	input = newCommitRequest("main", base, "lines", formatNumberedLines(15))
	input.Land = true
	failure := f.requireError(409, "POST", name+"/commits", input)
	require.Equal(t, api.Error{Code: "merge_conflict", Message: failure.Message, CurrentTip: f.readCommit(name, "main").ID, Paths: []string{"lines"}}, failure)

	side := newCommitRequest("side", failure.CurrentTip, "side", "side\n")
	side.CreateBranch = true
	input.ExpectedParent = f.createCommit(name, side)
	require.Contains(t, f.requireError(409, "POST", name+"/commits", input).Message, "not on the branch")
}

func testCommitLandingChecksExactlyItsPaths(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	base := f.appendFile(name, "old/file", []byte("file\n"))
	w := f.cloneRepository(name)
	w.RunGit("mv", "old", "new")
	w.CommitFile("lines", []byte(formatNumberedLines(1)))
	w.RunGit("push")
	// The first two write the content that the file has in base.
	for path, content := range map[string]string{"lines": formatNumberedLines(), "old/file": "file\n", "new": "not a directory\n"} {
		input := newCommitRequest("main", base, path, content)
		input.Land = true
		require.Equal(t, []string{path}, f.requireError(409, "POST", name+"/commits", input).Paths)
	}
	input := newCommitRequest("main", base, "", "added\n")
	input.Land, input.Changes[0].PathBase64 = true, []byte("old/\xff")
	f.createCommit(name, input)
	require.Equal(t, "lines\nnew/file\n\"old/\\377\"", f.requireIntact(name).RunGit("ls-files"))
}

func testCommitLandingWithoutParentNeverConflicts(f *fixture, namespace string) {
	const writerCount = 16
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	var writers errgroup.Group
	var commits [writerCount]*api.Commit
	for writer := range commits {
		writers.Go(func() (err error) {
			input := newCommitRequest("main", "", "status/latest", fmt.Sprint(writer))
			input.Land = true
			commits[writer], err = f.admin.CreateCommit(t.Context(), name, input)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	clone := f.requireIntact(name)
	for writer, commit := range commits {
		require.Equal(t, fmt.Sprint(writer), clone.RunGit("show", commit.ID+":status/latest"))
	}
}

func testRefChanges(f *fixture, namespace string) {
	t, ctx, name := f.t, f.t.Context(), namespace+"/app"
	base := f.createWithLines(name)
	tip := f.appendFile(name, "new", []byte("new\n"))
	const ref = "refs/heads/agents/one"
	path := name + "/refs/heads%2Fagents%2Fone"
	created, err := f.admin.SetRef(ctx, name, ref, api.RefRequest{Target: base})
	require.NoError(t, err)
	require.Equal(t, &api.Ref{Name: ref, ID: base}, created)
	require.Equal(t, base, f.requireError(409, "PUT", path, api.RefRequest{Target: "main"}).CurrentTip)
	require.Equal(t, base, f.requireError(409, "PUT", path, api.RefRequest{Target: "main", ExpectedID: tip}).CurrentTip)
	require.Equal(t, base, f.requireError(409, "DELETE", path+"?expected_id="+tip, nil).CurrentTip)
	f.requireError(400, "DELETE", path, nil)
	f.requireError(400, "PUT", path, api.RefRequest{Target: "absent", ExpectedID: base})
	for _, invalid := range []string{"main", "land%2Fmain", "heads%2Fa..b"} {
		f.requireError(400, "PUT", name+"/refs/"+invalid, api.RefRequest{Target: base})
	}
	f.requireStatus(200, f.AdminToken, "PUT", "/v1/repos/"+path, api.RefRequest{Target: "main", ExpectedID: base})
	for range 2 {
		require.NoError(t, f.admin.DeleteRef(client.WithIdempotencyKey(ctx, namespace), name, ref, tip))
	}
	require.Equal(t, tip+"\trefs/heads/main", f.cloneRepository(name).RunGit("ls-remote", "--refs"))
	f.getNode(0).Call(http.MethodPatch, "/v1/repos/"+name, `{"deny_force_push": true}`, nil)
	require.Contains(t, f.requireError(409, "PUT", name+"/refs/heads%2Fmain", api.RefRequest{Target: base, ExpectedID: tip}).Message, "non-fast-forward")
}

func testForkListing(f *fixture, namespace string) {
	t, parent := f.t, namespace+"/parent"
	f.createWithLines(parent)
	var expected, listed []string
	for index := range 20 {
		expected = append(expected, f.getNode(index).ForkRepository(parent, fmt.Sprint(namespace, "/fork-", index)).Name)
	}
	f.getNode(0).ForkRepository(expected[0], namespace+"/grandchild")
	f.getNode(0).DeleteRepository(expected[0])
	f.getNode(0).ForkRepository(parent, namespace+"-other/fork")
	f.appendFile(parent, "update", testcluster.GenerateBytes(1, 200<<10))
	f.createMerge(expected[1], api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: "fast_forward"})
	token := f.mintToken(api.TokenRequest{Namespace: namespace, Access: api.AccessRead}).Token
	for cursor, isFirst := api.NullString(""), true; isFirst || cursor != ""; isFirst = false {
		page := decodeJSON[api.RepositoryList](t, f.requireStatus(200, token, "GET", "/v1/repos/"+parent+"/forks?limit=3&cursor="+string(cursor), nil))
		for _, fork := range page.Repos {
			listed = append(listed, fork.Name)
		}
		cursor = page.NextCursor
	}
	require.ElementsMatch(t, expected[1:], listed)
	all, err := client.Collect(f.admin.ListForks(t.Context(), parent))
	require.NoError(t, err)
	require.Len(t, all, len(listed)+1)
}

func testMergeNeedsReadableSource(f *fixture, namespace string) {
	parent, fork := namespace+"/parent", namespace+"/fork"
	f.createWithLines(parent)
	created := f.getNode(0).ForkRepository(parent, fork)
	tip := f.appendFile(parent, "update", testcluster.GenerateBytes(1, 200<<10))
	input := api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: "fast_forward"}
	f.requireStatus(403, created.Token, "POST", "/v1/repos/"+fork+"/merges", input)
	f.requireHidden(fork, tip)
	granted := f.mintToken(api.TokenRequest{Repo: fork, Access: api.AccessPush, ReadRepos: []string{parent}})
	f.requireStatus(201, granted.Token, "POST", "/v1/repos/"+fork+"/merges", input)
	require.Equal(f.t, tip, f.readCommit(fork, "main").ID)
}

func testCommandLineMergesAndReads(f *fixture, namespace string) {
	t, cli, parent, fork := f.t, f.newCommandLine(), namespace+"/parent", namespace+"/fork"
	base := f.createWithLines(parent)
	cli.runCommand("repo", "fork", parent, fork)
	tip := f.appendFile(fork, "src/new", []byte("first\n\tSecond\n"))
	require.Contains(t, cli.runCommand("repo", "forks", parent), fork)
	require.Contains(t, cli.runCommand("repo", "diff", fork), "+first\n+\tSecond\n")
	require.Equal(t, "2\t0\tadded\tsrc/new\n", cli.runCommand("repo", "diff", fork, "--stat"))
	require.Equal(t, "merged as "+tip+"\n", cli.runCommand("repo", "merge", parent, "main", "--from", fork, "--strategy=rebase"))
	require.Equal(t, "lines\nsrc/new\n", cli.runCommand("repo", "files", parent))
	require.Equal(t, "src/new:2:\tSecond\n", cli.runCommand("repo", "search", parent, "second", "src", "--ignore-case"))
	cli.runCommand("ref", "set", parent, "tags/v1", base)
	cli.requireFailure("is not at expected_id", "ref", "delete", parent, "tags/v1", "--expected-id", tip)
	cli.runCommand("ref", "delete", parent, "tags/v1", "--expected-id", base)
	require.Equal(t, tip+" refs/heads/main\n", cli.runCommand("ref", "list", parent))
	f.appendFile(parent, "lines", []byte("ours\n"))
	f.appendFile(fork, "lines", []byte("theirs\n"))
	cli.requireFailure("merge conflict in lines", "repo", "merge", parent, "main", "--from", fork)
}

func testMergeAndCommitAuthors(f *fixture, namespace string) {
	name := namespace + "/app"
	base := f.createWithLines(name)
	w := f.cloneRepository(name)
	w.CommitFile("new", nil)
	w.RunGit("commit", "--amend", "--no-edit", "--author=Agent <>")
	w.RunGit("push", "origin", "HEAD:refs/heads/topic")

	input := newCommitRequest("main", base, "other", "")
	input.Author.Time = time.Unix(0, 0).In(time.FixedZone("", -3600))
	f.requireError(400, "POST", name+"/commits", input)

	author := f.readCommit(name, f.createMerge(name, api.MergeRequest{SourceRef: "topic", Strategy: api.StrategySquash}).ID).Author
	require.Equal(f.t, []string{"Agent", ""}, []string{author.Name, author.Email})
	f.cloneRepository(name).RunGit("fsck", "--strict")
}

func testMergeAboveTheCommitLimit(f *fixture, namespace string) {
	name, history := namespace+"/app", gittest.NewRepository(f.t, object.SHA1)
	const commit = "commit refs/heads/main\ncommitter A <a@example.com> 1 +0000\ndata 0\n"
	history.RunGitWithInput([]byte(strings.Repeat(commit, merge.MaxReplayedCommits+2)), "fast-import", "--quiet")
	f.getNode(0).CreateRepository(name)
	history.RunGit("push", f.getNode(0).GetRemote(name), "main:refs/heads/topic", fmt.Sprintf("main~%d:refs/heads/main", merge.MaxReplayedCommits+1))
	f.appendFile(name, "other", []byte("other"))
	f.requireError(413, "POST", name+"/merges", api.MergeRequest{SourceRef: "topic", Strategy: api.StrategyRebase})
}
