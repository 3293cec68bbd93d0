package product

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// runSubtests runs each of tests in parallel on the cluster of f, in a namespace that has its name.
func (f *fixture) runSubtests(tests map[string]func(f *fixture, namespace string)) {
	for name, test := range tests {
		f.t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(&fixture{Cluster: f.Cluster, t: t, admin: f.admin, router: f.router}, name)
		})
	}
}

// getNode returns a client that reports failures to the test of f.
func (f *fixture) getNode(index int) *testcluster.Client {
	return testcluster.NewClient(f.t, f.Nodes[index%len(f.Nodes)].URL, f.AdminToken)
}

func (f *fixture) cloneRepository(name string, options ...string) *testcluster.WorkTree {
	f.t.Helper()
	f.requestCount++
	return testcluster.CloneWorkTree(f.t, f.getNode(f.requestCount).GetRemote(name), options...)
}

func (f *fixture) readCommit(name, revision string) *api.Commit {
	f.t.Helper()
	commit, err := f.admin.GetCommit(f.t.Context(), name, revision)
	require.NoError(f.t, err)
	return commit
}

// formatNumberedLines returns 20 different lines, of which those at the indexes edited are changed.
func formatNumberedLines(edited ...int) string {
	lines := make([]string, 20)
	for index := range lines {
		lines[index] = fmt.Sprintf("line %d\n", index)
	}
	for _, index := range edited {
		lines[index] = "edited " + lines[index]
	}
	return strings.Join(lines, "")
}

// createWithLines returns the only commit of a new repository, in which the file "lines" is formatNumberedLines().
func (f *fixture) createWithLines(name string) string {
	f.t.Helper()
	f.getNode(0).CreateRepository(name)
	return f.createCommit(name, newCommitRequest("main", "", "lines", formatNumberedLines()))
}

func landHead(w *testcluster.WorkTree) string {
	return w.TraceGit("push", "origin", "HEAD:refs/land/main")
}

func TestLanding(t *testing.T) {
	tests := map[string]func(*fixture, string){
		"merges":   testLandingMergesCommits,
		"replays":  testLandingReplaysCommits,
		"copies":   testLandingSkipsReplayedCopies,
		"pulls":    testLandingKeepsARevertAfterEveryKindOfPull,
		"edited":   testLandingReportsAnEditOfARevertedLineAsAConflict,
		"switched": testLandingByMergeHonorsAnEarlierReplay,
		"linear":   testLandingByRebaseRefusesAMergingPull,
		"setting":  testLandingSettingIsInheritedAndValidated,
		"limits":   testLandingMergesFilesUpToTheLimit,
	}
	for name, test := range map[string]func(f *fixture, namespace, landing string){
		"conflict":    testLandingRejectsConflicts,
		"repetition":  testLandingNeverLandsTwice,
		"empty":       testLandingRecordsAnEmptiedCommit,
		"duplicate":   testLandingAcceptsARepeatedChangeThatWasNotUndone,
		"parallel":    testLandingAcceptsParallelWriters,
		"shallow":     testLandingUploadsOnlyItsChange,
		"sizes":       testLandingAcceptsEveryPackSize,
		"combination": testLandingCombinesWithOtherUpdates,
		"restricted":  testLandingRevealsNoHiddenCommit,
		"random":      testLandingMatchesGit,
	} {
		for _, landing := range []string{api.LandingMerge, api.LandingRebase} {
			tests[name+"-"+landing] = func(f *fixture, namespace string) { test(f, namespace, landing) }
		}
	}
	startFixture(t).runSubtests(tests)
}

// listLandedParents returns the parents of the commit that a landing of source on tip creates.
func listLandedParents(landing, tip, source string) []string {
	if landing == api.LandingRebase {
		return []string{tip}
	}
	return []string{tip, source}
}

func testLandingMergesCommits(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	f.getNode(0).Call(http.MethodPatch, "/v1/repos/"+name, `{"deny_force_push": true}`, nil)
	first, second := f.cloneRepository(name), f.cloneRepository(name)
	firstID := first.CommitFile("lines", []byte(formatNumberedLines(2)))
	require.Contains(t, landHead(first), "remote: Landed on main as "+firstID)

	second.CommitFile("lines", []byte(formatNumberedLines(15)))
	secondID := second.CommitFile("directory/new", []byte("new\n"))
	output := landHead(second)
	merged := f.readCommit(name, "main")
	require.Contains(t, output, "remote: Landed on main as "+merged.ID)
	require.Equal(t, []string{firstID, secondID}, merged.Parents)
	require.Equal(t, "Merge commit '"+secondID+"' into main\n", merged.Message)
	require.Equal(t, formatNumberedLines(2, 15), f.readLines(name))
	second.RunGit("pull", "--ff-only")
	second.RunGit("fsck", "--strict")

	// The merge of a pull lands on a branch that has moved again.
	first.CommitFile("lines", []byte(formatNumberedLines(2, 8)))
	first.RunGit("pull", "--no-rebase", "--no-edit")
	f.appendFile(name, "lines", []byte(formatNumberedLines(2, 15, 18)))
	landHead(first)
	require.Equal(t, formatNumberedLines(2, 8, 15, 18), f.readLines(name))
}

func testLandingReplaysCommits(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	f.setLanding(name, api.LandingRebase)
	f.getNode(0).Call(http.MethodPatch, "/v1/repos/"+name, `{"deny_force_push": true}`, nil)
	first, second := f.cloneRepository(name), f.cloneRepository(name)
	firstID := first.CommitFile("lines", []byte(formatNumberedLines(2)))
	require.Contains(t, landHead(first), "remote: Landed on main as "+firstID)

	second.CommitFile("lines", []byte(formatNumberedLines(15)))
	second.CommitFile("directory/new", []byte("new\n"))
	second.RunGit("commit", "--allow-empty", "--author=Other <other@example.com>", "--date=1600000000 +0530", "--message=Empty\n\nWith a body.")
	output := landHead(second)
	require.Contains(t, output, "remote: Landed on main as "+f.readCommit(name, "main").ID)
	require.NotContains(t, output, "error")

	const format = "--format=%an %ae %aI %cn %B"
	first.RunGit("pull", "--ff-only")
	first.RunGit("fsck", "--strict")
	require.Equal(t, firstID, first.RunGit("rev-parse", "HEAD~3"))
	require.Equal(t, second.RunGit("log", "-3", format), first.RunGit("log", "-3", format))
	require.Equal(t, formatNumberedLines(2, 15), first.RunGit("show", "HEAD:lines")+"\n")
	require.NotContains(t, first.RunGit("ls-remote"), "land")
	second.RunGit("reset", "--hard", "HEAD~") // Git never recognizes an empty commit as applied.
	second.RunGit("pull", "--rebase")
	require.Equal(t, first.RunGit("rev-parse", "HEAD"), second.RunGit("rev-parse", "HEAD"))

	first.RunGit("push", "origin", "HEAD:refs/land/topic/new")
	require.Equal(t, first.RunGit("rev-parse", "HEAD"), f.readCommit(name, "refs/heads/topic/new").ID)
}

func testLandingRejectsConflicts(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	base := f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	tip := f.createCommit(name, newCommitRequest("main", base, "lines", formatNumberedLines(5)))
	requireRejection := func(expected string) {
		t.Helper()
		_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
		require.ErrorContains(t, err, expected)
		require.Equal(t, tip, f.readCommit(name, "main").ID)
		f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/"+name+"/commits/"+w.RunGit("rev-parse", "HEAD"), nil)
	}
	clean := w.CommitFile("clean", []byte("clean\n"))
	w.CommitFile("lines", []byte(formatNumberedLines(6)))
	requireRejection("merge conflict in lines)")
	requireRejection("remote: CONFLICT in lines: the same or adjacent lines")

	if landing == api.LandingRebase {
		w.RunGit("reset", "--hard", base)
		w.RunGit("merge", "--no-ff", "--no-edit", clean)
		requireRejection("cannot be replayed")
	}
	w.RunGit("checkout", "--orphan", "unrelated")
	w.CommitFile("other", nil)
	requireRejection("no common ancestor")
	_, err := w.TryGit("push", "origin", "HEAD^{tree}:refs/land/main")
	require.ErrorContains(t, err, "must point to a commit")
}

func testLandingNeverLandsTwice(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	base := f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	other := f.createCommit(name, newCommitRequest("main", base, "other", "other\n"))
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	reverted := f.createCommit(name, newCommitRequest("main", f.readCommit(name, "main").ID, "lines", formatNumberedLines()))
	require.Contains(t, landHead(w), "Already landed: main is at "+reverted)

	// A fork has the history but none of the owner's caches.
	f.getNode(0).ForkRepository(name, namespace+"/fork")
	next := w.CommitFile("next", []byte("next\n"))
	for _, target := range []string{name, namespace + "/fork"} {
		w.RunGit("push", f.getNode(1).GetRemote(target), "HEAD:refs/land/main")
		require.Equal(t, listLandedParents(landing, reverted, next), f.readCommit(target, "main").Parents)
		require.Equal(t, formatNumberedLines(), string(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+target+"/raw?path=lines", nil)))
	}

	// After a force push has removed the commits, they can land again.
	w.RunGit("fetch")
	w.RunGit("push", "--force", "origin", other+":main")
	landHead(w)
	require.Equal(t, "4", f.cloneRepository(name).RunGit("rev-list", "--count", "--no-merges", "HEAD"))
}

func testLandingRecordsAnEmptiedCommit(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	equal := f.appendFile(name, "lines", []byte(formatNumberedLines(5)))
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	require.Equal(t, f.readCommit(name, equal).Tree, f.readCommit(name, "main").Tree)
	reverted := f.appendFile(name, "lines", []byte(formatNumberedLines()))
	require.Contains(t, landHead(w), "Already landed: main is at "+reverted)
	w.CommitFile("next", []byte("next\n"))
	landHead(w)
	require.Equal(t, formatNumberedLines()+"next", f.cloneRepository(name).RunGit("show", "HEAD:lines", "HEAD:next"))
}

func testLandingSkipsReplayedCopies(f *fixture, namespace string) {
	t, name, fork := f.t, namespace+"/app", namespace+"/fork"
	f.createWithLines(name)
	f.setLanding(name, api.LandingRebase)
	f.getNode(0).ForkRepository(name, fork)
	f.appendFile(name, "other", []byte("other\n"))
	f.appendFile(fork, "lines", []byte(formatNumberedLines(5)))
	f.createMerge(name, api.MergeRequest{SourceRepo: fork, SourceRef: "main", Strategy: api.StrategyRebase})
	f.appendFile(fork, "lines", []byte(formatNumberedLines()))
	f.createMerge(fork, api.MergeRequest{SourceRepo: name, SourceRef: "main", Strategy: api.StrategyRebase})
	require.Equal(t, formatNumberedLines()+"other", f.cloneRepository(fork).RunGit("show", "HEAD:lines", "HEAD:other"))

	// An amended commit keeps the headers of the copy, but is a new change, also after a further replay.
	w := f.cloneRepository(name)
	w.RunGit("mv", "other", "amended")
	w.RunGit("commit", "--amend", "--no-edit")
	landHead(w)
	f.createMerge(fork, api.MergeRequest{SourceRepo: name, SourceRef: "main", Strategy: api.StrategyRebase})
	require.Equal(t, formatNumberedLines()+"other", f.cloneRepository(fork).RunGit("show", "HEAD:lines", "HEAD:amended"))
}

func testLandingAcceptsARepeatedChangeThatWasNotUndone(f *fixture, namespace, landing string) {
	name := namespace + "/app"
	f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	for count := 1; count <= 4; count++ {
		w.CommitFile("lines", []byte(formatNumberedLines()+strings.Repeat("pass\n", count)))
		w.RunGit("commit", "--amend", "--message=Record a result", "--date=2020-01-01T00:00:00Z")
		landHead(w)
		w.RunGit("pull", "--rebase")
	}
}

func testLandingAcceptsParallelWriters(f *fixture, namespace, landing string) {
	const writerCount, commitCount = 12, 12 // Their packs start a compaction.
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	f.setLanding(name, landing)
	var writers errgroup.Group
	for writer := range writerCount {
		w := f.cloneRepository(name, "--depth=1")
		writers.Go(func() (err error) {
			for number := 1; number <= commitCount && err == nil; number++ {
				_, err = w.TryCommitFile(fmt.Sprintf("results/%d", writer), []byte(strings.Repeat("x", number)))
				if err == nil {
					_, err = w.TryGit("push", "origin", "HEAD:refs/land/main")
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	clone := f.cloneRepository(name)
	clone.RunGit("fsck", "--strict")
	require.Equal(t, strconv.Itoa(1+writerCount*commitCount), clone.RunGit("rev-list", "--count", "--no-merges", "HEAD"))
	if landing == api.LandingRebase {
		require.Empty(t, clone.RunGit("rev-list", "--merges", "HEAD"))
	}
	require.Len(t, strings.Fields(clone.RunGit("grep", "-l", strings.Repeat("x", commitCount))), writerCount)
}

func testLandingUploadsOnlyItsChange(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	f.getNode(0).CreateRepository(name)
	f.setLanding(name, landing)
	upstream := gittest.NewRepository(t, object.SHA1)
	upstream.AddCommits(9, 30, 200)
	upstream.RunGit("push", f.getNode(0).GetRemote(name), "main")
	clones := []*testcluster.WorkTree{f.cloneRepository(name, "--depth=1"), f.cloneRepository(name)}
	for range 20 {
		upstream.AddCommits(25, 1, 200)
		upstream.RunGit("push", f.getNode(0).GetRemote(name), "main")
	}
	target, err := url.Parse(f.Nodes[1].URL)
	require.NoError(t, err)
	var uploadedBytes atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		uploadedBytes.Add(request.In.ContentLength)
	}})
	defer proxy.Close()
	for index, w := range clones {
		w.CommitFile(fmt.Sprint("result", index), []byte("result\n"))
		w.RunGit("push", testcluster.NewClient(t, proxy.URL, f.AdminToken).GetRemote(name), "HEAD:refs/land/main")
		require.InDelta(t, 600, uploadedBytes.Swap(0), 400)
		f.requireStatus(200, f.AdminToken, "GET", fmt.Sprint("/v1/repos/", name, "/raw?path=result", index), nil)
	}
}

func testLandingAcceptsEveryPackSize(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	base := f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	blobs := map[string]string{}
	for index, size := range []int{10, 50 << 10, 200 << 10, 800 << 10, 6 << 20} {
		w.RunGit("reset", "--hard", base)
		path := fmt.Sprint("data/", index)
		w.CommitFile(path, testcluster.GenerateBytes(uint64(index), size))
		landHead(w)
		blobs[path] = w.RunGit("rev-parse", "HEAD:"+path)
	}
	clone := f.cloneRepository(name)
	clone.RunGit("fsck", "--strict")
	for path, id := range blobs {
		require.Equal(t, id, clone.RunGit("rev-parse", "HEAD:"+path))
	}
}

func testLandingCombinesWithOtherUpdates(f *fixture, namespace, landing string) {
	t, name := f.t, namespace+"/app"
	base := f.createWithLines(name)
	f.setLanding(name, landing)
	w := f.cloneRepository(name)
	tip := f.createCommit(name, newCommitRequest("main", base, "lines", formatNumberedLines(5)))
	id := w.CommitFile("new", []byte("new\n"))
	w.CommitFile("lines", []byte("replaced\n"))
	_, err := w.TryGit("push", "--atomic", "origin", "HEAD:refs/land/main", "HEAD:refs/heads/mine")
	require.ErrorContains(t, err, "atomic push failure")
	require.Equal(t, tip+"\trefs/heads/main", w.RunGit("ls-remote", "--heads"))
	_, err = w.TryGit("push", "origin", "HEAD~:refs/land/main", "+HEAD:main")
	require.ErrorContains(t, err, "multiple updates")

	w.RunGit("push", "--atomic", "origin", "HEAD~:refs/land/main", "HEAD~:refs/heads/mine")
	require.Equal(t, id, f.readCommit(name, "mine").ID)
	require.Equal(t, listLandedParents(landing, tip, id), f.readCommit(name, "main").Parents)
	f.cloneRepository(name).RunGit("fsck", "--strict")
}

func testLandingRevealsNoHiddenCommit(f *fixture, namespace, landing string) {
	t, parent, fork := f.t, namespace+"/parent", namespace+"/fork"
	base := f.createWithLines(parent)
	f.setLanding(parent, landing)
	hidden := f.createCommit(parent, newCommitRequest("main", base, "secret", "secret\n"))
	f.getNode(0).Call(http.MethodPost, "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: fork, Commit: base}, nil)
	command := fmt.Sprintf("%040d %s refs/land/main\x00report-status", 0, hidden)
	body := fmt.Sprintf("%04x%s0000%s", 4+len(command), command, new(gittest.PackBuilder).Encode())
	require.Contains(t, string(f.getNode(0).Send(http.MethodPost, "/"+fork+".git/git-receive-pack", body).Body), "missing necessary objects")

	// The result repeats a hidden blob, which the fork must then store itself.
	w := f.cloneRepository(fork)
	f.createCommit(fork, newCommitRequest("main", base, "other", "other\n"))
	w.CommitFile("secret", []byte("secret\n"))
	landHead(w)
	require.Equal(t, "lines\nother\nsecret", f.cloneRepository(fork).RunGit("ls-files"))
}

func testLandingMatchesGit(f *fixture, namespace, landing string) {
	const historyCount = 80
	t, name := f.t, namespace+"/app"
	f.getNode(0).CreateRepository(name)
	f.setLanding(name, landing)
	histories := gittest.NewRepository(t, object.SHA1)
	histories.AddDivergences(0, historyCount)
	remote := f.getNode(2).GetRemote(name)
	histories.RunGit("push", remote, "refs/heads/ours-*:refs/heads/ours-*")
	w := testcluster.CloneWorkTree(t, histories.Directory)
	landedCount := 0
	for seed := range historyCount {
		branch, source := fmt.Sprint("ours-", seed), fmt.Sprint("origin/theirs-", seed)
		if _, err := w.TryGit("push", remote, source+":refs/land/"+branch); err != nil {
			require.ErrorContains(t, err, "merge conflict in")
			continue
		}
		expectedTree := "HEAD^{tree}"
		if landing == api.LandingRebase {
			w.RunGit("checkout", "--force", "--detach", source)
			w.RunGit("rebase", "--reapply-cherry-picks", "origin/"+branch)
		} else {
			expectedTree = w.RunGit("merge-tree", "origin/"+branch, source)
		}
		require.Equal(t, w.RunGit("rev-parse", expectedTree), f.readCommit(name, branch).Tree, branch)
		landedCount++
	}
	require.Greater(t, landedCount, historyCount/3)
	f.cloneRepository(name, "--mirror").RunGit("fsck")
}

func testLandingMergesFilesUpToTheLimit(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	// The lines from start up to end are rewritten, so that the three versions have many different lines.
	formatFile := func(lineCount, start, end int) (content []byte) {
		for line := range lineCount {
			content = fmt.Appendf(content, "%020d %t\n", line, start <= line && line < end && line != diff.MaxLineCount/2)
		}
		return content
	}
	f.createWithLines(name)
	for _, lineCount := range []int{diff.MaxLineCount, diff.MaxLineCount + 1} {
		f.appendFile(name, "large", formatFile(lineCount, 0, 0))
		w := f.cloneRepository(name, "--depth=1")
		f.appendFile(name, "large", formatFile(lineCount, 0, lineCount/2))
		w.CommitFile("large", formatFile(lineCount, lineCount/2, lineCount))
		_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
		if lineCount > diff.MaxLineCount {
			require.ErrorContains(t, err, "very large file")
			continue
		}
		require.NoError(t, err)
		require.True(t, string(formatFile(lineCount, 0, lineCount)) == string(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/raw?path=large", nil)))
	}
}
