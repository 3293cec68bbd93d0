package product

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestDiffsAndSearches(t *testing.T) {
	startFixture(t).runSubtests(map[string]func(*fixture, string){
		"patches":     testDiffAppliesWithGit,
		"headers":     testDiffAppliesWhereThatOfGitDoesNot,
		"fork-point":  testDiffStartsAtForkPoint,
		"new-default": testForkPointIgnoresALaterDefaultBranch,
		"corrected":   testForkPointUsesACorrectedDefaultBranch,
		"comparison":  testComparisonMatchesGit,
		"renames":     testComparisonPairsEveryKindOfFile,
		"lines":       testSearchMatchesWholeLines,
		"files":       testRecursiveTreeAndSearchMatchGit,
	})
}

// requirePatchApplies checks that `git apply` turns base into head, which are revisions of both repositories.
func (f *fixture) requirePatchApplies(name string, local *gittest.Repository, base, head string) {
	f.t.Helper()
	patch := f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/diff?base="+base+"&head="+head, nil)
	local.RunGit("read-tree", base)
	local.RunGitWithInput(patch, "apply", "--cached", "--allow-empty")
	require.Equal(f.t, local.RunGit("rev-parse", head+"^{tree}"), local.RunGit("write-tree"), "%s..%s", base, head)
}

func testDiffAppliesWithGit(f *fixture, namespace string) {
	const historyCount = 100
	name, local := namespace+"/app", gittest.NewRepository(f.t, object.SHA1)
	local.AddDivergences(1000, historyCount)
	w := testcluster.CloneWorkTree(f.t, local.Directory, "--branch=base-1000")
	w.CommitFile("tab\t\"quote\" \xff\n", []byte("unusual name\n"))
	w.CommitFile("binary", testcluster.GenerateBytes(1, 100_000))
	w.CommitFile("large", []byte(strings.Repeat("a line of text\n", 400_000)))
	w.RunGit("push", "origin", "HEAD:refs/heads/unusual")
	f.getNode(0).CreateRepository(name)
	local.RunGit("push", "--all", f.getNode(0).GetRemote(name))
	f.requirePatchApplies(name, local, "base-1000", "unusual")
	f.requirePatchApplies(name, local, "unusual", "base-1001")
	for seed := 1000; seed < 1000+historyCount; seed++ {
		f.requirePatchApplies(name, local, fmt.Sprint("ours-", seed), fmt.Sprint("theirs-", seed))
	}
}

func testDiffAppliesWhereThatOfGitDoesNot(f *fixture, namespace string) {
	name, local := namespace+"/app", gittest.NewRepository(f.t, object.SHA1)
	for branch, files := range map[string]string{
		"base":    "M 120000 inline link\ndata 6\ntarget\n",
		"renamed": "M 120000 inline moved\ndata 6\ntarget\nM 100644 inline link/file\ndata 0\n",
		"space":   "M 120000 inline link\ndata 6\ntarget\nM 100644 inline trailing /empty\ndata 0\n",
	} {
		local.RunGitWithInput(fmt.Appendf(nil, "commit refs/heads/%s\ncommitter A <a@example.com> 1 +0000\ndata 0\n%s", branch, files), "fast-import", "--quiet")
	}
	f.getNode(0).CreateRepository(name)
	local.RunGit("push", "--all", f.getNode(0).GetRemote(name))
	f.requirePatchApplies(name, local, "base", "renamed")
	f.requirePatchApplies(name, local, "base", "space")
}

func testForkPointIgnoresALaterDefaultBranch(f *fixture, namespace string) {
	t, parent, fork := f.t, namespace+"/parent", namespace+"/fork"
	f.createWithLines(parent)
	w := f.cloneRepository(parent)
	expectedBase := w.RunGit("rev-parse", "HEAD")
	w.CommitFile("topic", []byte("topic"))
	w.RunGit("push", "origin", "HEAD:refs/heads/topic")
	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: fork})
	readBase := func() string {
		return decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+fork+"/compare?head=topic", nil)).Base
	}
	for _, branch := range []string{"topic", "unborn"} {
		f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+fork, api.UpdateRequest{DefaultBranch: &branch})
		require.Equal(t, expectedBase, readBase(), "default_branch is %s", branch)
	}
	w.RunGit("push", f.getNode(0).GetRemote(fork), "HEAD:refs/heads/unborn")
	require.Equal(t, expectedBase, readBase())
}

// The parent's default branch, main, does not exist.
func testForkPointUsesACorrectedDefaultBranch(f *fixture, namespace string) {
	t, parent, fork := f.t, namespace+"/parent", namespace+"/fork"
	f.getNode(0).CreateRepository(parent)
	w := testcluster.NewWorkTree(t)
	expectedBase := w.CommitFile("first", []byte("first"))
	w.CommitFile("second", []byte("second"))
	w.RunGit("push", f.getNode(0).GetRemote(parent), "HEAD~:refs/heads/master", "HEAD:refs/heads/topic")
	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: fork})
	readBaseWithDefault := func(branch string) string {
		f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+fork, api.UpdateRequest{DefaultBranch: &branch})
		return decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+fork+"/compare?head=topic", nil)).Base
	}
	require.Equal(t, expectedBase, readBaseWithDefault("master"))
	for _, branch := range []string{"topic", "unborn", "main", "topic"} {
		require.Equal(t, expectedBase, readBaseWithDefault(branch), "default_branch is %s", branch)
	}
	w.RunGit("push", f.getNode(0).GetRemote(fork), "HEAD:refs/heads/master")
	for _, branch := range []string{"master", "topic"} {
		require.Equal(t, expectedBase, readBaseWithDefault(branch), "default_branch is %s after a push", branch)
	}
}

func testDiffStartsAtForkPoint(f *fixture, namespace string) {
	t, parent := f.t, namespace+"/parent"
	f.createWithLines(parent)
	require.Contains(t, f.requireError(400, "GET", parent+"/diff", nil).Message, "no fork point")
	for index, ref := range []string{"", "main", ""} {
		fork, err := f.admin.ForkRepository(t.Context(), parent, api.ForkRequest{Name: fmt.Sprint(namespace, "/fork-", index), Ref: ref})
		require.NoError(t, err)
		f.appendFile(parent, "later", []byte("later\n"))
		require.Empty(t, f.requireStatus(200, fork.Token, "GET", "/v1/repos/"+fork.Name+"/diff", nil))
		w := f.cloneRepository(fork.Name)
		w.CommitFile(fmt.Sprint("result ", index), []byte("no line feed"))
		w.RunGit("push")
		w.CommitFile("lines", []byte(formatNumberedLines(index)))
		w.RunGit("push")
		require.Equal(t, w.RunGit("diff", "--full-index", "HEAD~2")+"\n", string(f.requireStatus(200, fork.Token, "GET", "/v1/repos/"+fork.Name+"/diff", nil)))
		parent = fork.Name
	}
}

func testComparisonMatchesGit(f *fixture, namespace string) {
	t, name, history := f.t, namespace+"/app", gittest.NewRepository(f.t, object.SHA1)
	history.AddCommits(40, 5, 30)
	w := testcluster.CloneWorkTree(t, history.Directory)
	w.RunGit("mv", "module0/package1", "moved")
	w.RunGit("mv", "module0/package0/file1.txt", "renamed")
	w.RunGit("rm", "module0/package0/file2.txt")
	w.CommitFile("binary", []byte("\x00"))
	w.RunGit("checkout", "-b", "side", "HEAD~6")
	w.CommitFile("side", []byte("side\n"))
	f.getNode(0).CreateRepository(name)
	w.RunGit("push", "--all", f.getNode(0).GetRemote(name))

	var lines []string
	for cursor, isFirst := api.NullString(""), true; isFirst || cursor != ""; isFirst = false {
		page := decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/compare?base=side&limit=7&cursor="+string(cursor), nil))
		require.EqualValues(t, w.RunGit("merge-base", "side", "main"), page.MergeBase)
		for _, file := range page.Files {
			switch {
			case file.Additions == nil:
				lines = append(lines, "-\t-\t"+file.Path)
			case file.RenamedFrom != "":
				lines = append(lines, fmt.Sprintf("%d\t%d\t", *file.Additions, *file.Deletions), file.RenamedFrom, file.Path)
			case file.RenamedTo == "":
				lines = append(lines, fmt.Sprintf("%d\t%d\t%s", *file.Additions, *file.Deletions, file.Path))
			}
		}
		cursor = page.NextCursor
	}
	require.Equal(t, strings.Split(w.RunGit("diff", "--numstat", "-z", "side", "main", "--"), "\x00"), append(lines, ""))
}

func testRecursiveTreeAndSearchMatchGit(f *fixture, namespace string) {
	t, name, history := f.t, namespace+"/app", gittest.NewRepository(f.t, object.SHA1)
	history.AddCommits(3, 150, 400)
	w := testcluster.CloneWorkTree(t, history.Directory)
	w.CommitFile("binary", []byte("\x00value7 = "))
	w.CommitFile("module1.large", []byte(strings.Repeat(strings.Repeat("a line of text\n", 999)+"Value7 = \n", 400)+"value7 = end"))
	f.getNode(0).CreateRepository(name)
	w.RunGit("push", f.getNode(0).GetRemote(name), "main")

	for _, directory := range []string{"", "module1"} {
		var lines []string
		for entry, err := range f.admin.ListFiles(t.Context(), name, "", directory) {
			require.NoError(t, err)
			lines = append(lines, fmt.Sprintf("%s %s %s\t%s", entry.Mode, entry.Type, entry.ID, entry.Name))
		}
		require.Equal(t, w.RunGit("ls-tree", "-r", "HEAD:"+directory), strings.Join(lines, "\n"))
	}
	for options, query := range map[string]client.SearchQuery{
		"-F":  {Text: "value7 = "},
		"-Fi": {Text: "VALUE7 = "},
		"-E":  {Text: `^value[12] .*\(input.*0\)$`, IsRegexp: true, Path: "module1/"},
		"-Ei": {Text: "E7 = (END)?$", IsRegexp: true, Path: "module1.large"},
	} {
		query.IgnoresCase = strings.HasSuffix(options, "i")
		var lines []string
		for match, err := range f.admin.SearchText(t.Context(), name, query) {
			require.NoError(t, err)
			lines = append(lines, fmt.Sprintf("%s:%d:%s", match.Path, match.Line, match.Text))
		}
		require.True(t, slices.Equal(strings.Split(w.RunGit("grep", "-In", options, query.Text, "--", "./"+query.Path), "\n"), lines), options)
	}
	for _, invalid := range []string{"", "(", "a\nb", "\xff", strings.Repeat("[a-z]{1000}", 20)} {
		f.requireError(400, "GET", name+"/search?regex=true&q="+url.QueryEscape(invalid), nil)
	}
}

func testComparisonPairsEveryKindOfFile(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	for _, path := range []string{"old/__init__.py", "old/a/__init__.py", "old/empty", "old/first"} {
		w.CommitFile(path, nil)
	}
	w.CommitFile("old/image", []byte("\x00image"))
	require.NoError(t, os.Mkdir(filepath.Join(w.Directory, "old/vendor"), 0o700))
	w.RunGit("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",old/vendor")
	w.RunGit("commit", "--message=Add a submodule")
	w.RunGit("mv", "old", "new")
	w.RunGit("mv", "new/first", "new/0")
	w.RunGit("commit", "--message=Rename")
	w.RunGit("push")

	var records string
	for _, file := range decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/compare?base="+w.RunGit("rev-parse", "HEAD~"), nil)).Files {
		counts := "-\t-"
		if file.Additions != nil {
			counts = fmt.Sprintf("%d\t%d", *file.Additions, *file.Deletions)
		}
		if file.RenamedTo == "" {
			records += counts + "\t\x00" + file.RenamedFrom + "\x00" + file.Path + "\x00"
		}
	}
	require.Equal(t, w.RunGit("diff", "--numstat", "-z", "HEAD~", "HEAD"), records)
}

func testSearchMatchesWholeLines(f *fixture, namespace string) {
	const windowBytes = 1 << 20
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	w.CommitFile("latin1", []byte("caf\xe9.\ncaf\xe8.\ncafé.\ncaf\ufffd.\ncaf\xe9!\n"))
	w.CommitFile("crlf", []byte("first\r\nsecond\n"))
	w.CommitFile("long", []byte("short\n"+strings.Repeat("x", windowBytes-3)+"Needle"+strings.Repeat("y", windowBytes)+"\nneedle\n"+strings.Repeat("z", windowBytes+1)))
	w.RunGit("push")
	for _, test := range []struct {
		query    client.SearchQuery
		expected []string
	}{
		{client.SearchQuery{Text: "\r"}, []string{"crlf:1"}},
		{client.SearchQuery{Text: "(first|second)$", IsRegexp: true}, []string{"crlf:2"}},
		{client.SearchQuery{Text: "f\xe9."}, []string{"latin1:1"}},
		{client.SearchQuery{Text: "\ufffd"}, []string{"latin1:4"}},
		{client.SearchQuery{Text: "F\ufffd.", IgnoresCase: true}, []string{"latin1:4"}},
		{client.SearchQuery{Text: `^caf\x{FFFD}`, IsRegexp: true}, []string{"latin1:4"}},
		{client.SearchQuery{Text: "f[^\ufffd]!", IsRegexp: true}, []string{"latin1:5"}},
		{client.SearchQuery{Text: "Needle"}, []string{"long:2"}},
		{client.SearchQuery{Text: "NEEDLE", IgnoresCase: true}, []string{"long:2", "long:3"}},
		{client.SearchQuery{Text: "^x+Needley+$|^z*$", IsRegexp: true}, []string{"long:2", "long:4"}},
		{client.SearchQuery{Text: "^dle|^y|Nee$", IsRegexp: true}, nil},
	} {
		var actual []string
		for match, err := range f.admin.SearchText(t.Context(), name, test.query) {
			require.NoError(t, err)
			require.NotContains(t, match.Text, "\r")
			actual = append(actual, fmt.Sprintf("%s:%d", match.Path, match.Line))
		}
		require.Equal(t, test.expected, actual, test.query.Text)
	}
}
