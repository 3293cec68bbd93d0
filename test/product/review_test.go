package product

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// checkCommitRange filters Git's log itself, because `git log BASE..REF` can list an ancestor of BASE if commit times are skewed.
func (c *contentChecker) checkCommitRange(base, head string, firstParent bool) {
	arguments := []string{"rev-list", head}
	if firstParent {
		arguments = append(arguments, "--first-parent")
	}
	excluded := strings.Fields(c.reference.RunGit("rev-list", base))
	expected := slices.DeleteFunc(strings.Fields(c.reference.RunGit(arguments...)), func(id string) bool { return slices.Contains(excluded, id) })
	actual := []string{}
	for _, commit := range c.readAllPages("commits", url.Values{"ref": {head}, "base": {base}, "first_parent": {fmt.Sprint(firstParent)}}).Commits {
		actual = append(actual, commit.ID)
	}
	require.Equal(c.t, expected, actual, "%s..%s", base, head)
}

func (c *contentChecker) checkSelectedPaths(base, head string) {
	changedPaths := c.listRecords("diff-tree", "-r", "-z", "--name-only", base, head)
	if len(changedPaths) == 0 {
		return
	}
	file := drawItem(c.random, changedPaths)
	for _, path := range []string{file, file + "/", file + "x", filepath.Dir(file), "./" + filepath.Dir(file) + "/"} {
		var actual []string
		for _, file := range c.readAllPages("compare", url.Values{"base": {base}, "head": {head}, "path": {path}}).Files {
			actual = append(actual, c.decodeName(file.Path, file.PathBase64))
		}
		require.ElementsMatch(c.t, c.listRecords("--literal-pathspecs", "diff", "-z", "--no-renames", "--name-only", base, head, "--", path), actual, "path %q", path)
	}
}

func TestReview(t *testing.T) {
	startFixture(t).runSubtests(map[string]func(*fixture, string){
		"ranges":     testRangesAndPathsAgreeWithGit,
		"merge-base": testDiffFromMergeBaseAgreesWithGit,
		"labels":     testConcurrentLabelChangesAreKept,
		"raw":        testRawFileHonorsRangeAndETag,
		"archive":    testCachedArchivesAgreeWithGit,
		"timing":     testResponsesReportTheirTiming,
		"import":     testImportDownloadsOnlyNewObjects,
	})
}

func TestStatusReportsCapacity(t *testing.T) {
	f := startFixture(t)
	for index := range 10 {
		f.createWithReadme(fmt.Sprint("team-", index%3, "/app-", index))
	}
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team-0/app-0", nil)
	f.WaitForStatus(func(cluster *api.Cluster) bool {
		var repositoryCount, repositoryBytes int64
		for _, node := range cluster.Nodes {
			if node.Capacity == nil {
				return false
			}
			require.Positive(t, node.Capacity.CPUCount)
			require.Positive(t, node.Capacity.DiskFreeBytes)
			require.Greater(t, node.Capacity.DiskTotalBytes, node.Capacity.DiskFreeBytes)
			repositoryCount, repositoryBytes = repositoryCount+node.Capacity.RepositoryCount, repositoryBytes+node.Capacity.RepositoryBytes
		}
		return repositoryCount == 9 && repositoryBytes > 0
	})
	f.requireStatus(200, f.AdminToken, "GET", "/v1/cluster", nil)
	require.Regexp(t, `\d [MGTP]iB +[\d.]+ of \d+ +\d+\n`, f.newCommandLine().runCommand("status"))
}

func (f *fixture) newAdminClient() *client.Client {
	created, err := client.New(client.Config{URLs: []string{f.Nodes[0].URL}, Token: f.AdminToken})
	require.NoError(f.t, err)
	f.t.Cleanup(created.CloseIdleConnections)
	return created
}

func testRangesAndPathsAgreeWithGit(f *fixture, namespace string) {
	c := f.pushReference(f.t, namespace+"/app", generateIrregularHistory(f.t, object.SHA1, 5), 5)
	commits := strings.Fields(c.reference.RunGit("rev-list", "--all"))
	for index := range 20 {
		base, head := drawItem(c.random, commits), drawItem(c.random, commits)
		c.checkCommitRange(base, head, index%3 == 2)
		c.checkSelectedPaths(base, head)
	}
	c.checkCommitRange("main", "main", false)
}

func testDiffFromMergeBaseAgreesWithGit(f *fixture, namespace string) {
	name, cli := namespace+"/app", f.newCommandLine()
	repository, first := f.createWithReadme(name)
	w := testcluster.CloneWorkTree(f.t, repository.GetAuthenticatedRemote())
	w.CommitFile("src/old", []byte("renamed\n"))
	w.RunGit("branch", "topic")
	upstream := w.CommitFile("src/upstream", []byte("upstream\n"))
	w.RunGit("checkout", "topic")
	w.RunGit("mv", "src/old", "new")
	tip := w.CommitFile("src/topic", []byte("topic\n"))
	w.RunGit("push", "--all")
	for _, path := range []string{".", "src", "new", "src/topic", "sr"} { // Only "." has both halves of the rename.
		expected := w.RunGit("diff", "--binary", "--full-index", "main...topic", "--", path)
		require.Equal(f.t, expected, strings.TrimSpace(cli.runCommand("repo", "diff", name, "--base=main", "--head=topic", "--merge-base", "--path="+path)))
	}
	require.Equal(f.t, w.RunGit("log", "--format=%H %s", "main..topic"), strings.TrimSpace(cli.runCommand("repo", "log", name, "--base=main", "--head=topic")))
	f.createCommit(name, newOrphanRequest("unrelated", "a", "a"))
	for _, query := range []string{"diff?base=unrelated&merge_base=true", "diff?base=main&path=../a", "diff?base=main&merge_base=yes", "commits?base="} {
		f.requireStatus(400, f.AdminToken, "GET", "/v1/repos/"+name+"/"+query, nil)
	}

	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/"+name+"/forks", api.ForkRequest{Name: namespace + "/fork", Commit: tip})
	forkPath := "/v1/repos/" + namespace + "/fork/"
	require.Len(f.t, decodeJSON[api.CommitList](f.t, f.requireStatus(200, f.AdminToken, "GET", forkPath+"commits?base="+first, nil)).Commits, 2)
	for _, query := range []string{"commits?base=", "diff?merge_base=true&base=", "diff?merge_base=true&base=main&head=", "compare?path=src&merge_base=true&base="} {
		f.requireStatus(404, f.AdminToken, "GET", forkPath+query+upstream, nil)
	}
	page := decodeJSON[api.CommitList](f.t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/commits?limit=1&ref=topic&base=unrelated", nil))
	f.requireStatus(404, f.AdminToken, "GET", forkPath+"commits?cursor="+string(page.NextCursor), nil)
}

func testConcurrentLabelChangesAreKept(f *fixture, namespace string) {
	name, admin, cli := namespace+"/app", f.newAdminClient(), f.newCommandLine()
	path := "/v1/repos/" + name + "/labels/"
	f.createWithReadme(name)
	var group sync.WaitGroup
	var accepted sync.Map
	for index := range api.MaxLabelCount + 8 {
		group.Go(func() {
			key := fmt.Sprint("grade/", index)
			if _, err := admin.SetLabel(f.t.Context(), name, key, "a=b"); err == nil {
				accepted.Store(key, true)
			} else {
				assert.Equal(f.t, client.CodeInvalid, client.GetCode(err), err)
			}
		})
	}
	group.Wait()
	labels := runJSON[api.Repository](cli, "repo", "show", name).Labels
	require.Len(f.t, labels, api.MaxLabelCount)
	for key := range accepted.Range {
		require.Equal(f.t, "a=b", labels[key.(string)])
		require.Empty(f.t, runJSON[api.Repository](cli, "repo", "label", name, key.(string)+"=").Labels[key.(string)])
		require.NoError(f.t, admin.DeleteLabel(f.t.Context(), name, key.(string)))
	}

	input := api.LabelRequest{Value: new("pass")}
	f.requireStatus(200, f.AdminToken, "PUT", path+"grade", input, api.IdempotencyKeyHeader, "key")
	f.requireStatus(409, f.AdminToken, "PUT", path+"other", input, api.IdempotencyKeyHeader, "key")
	require.Len(f.t, runJSON[[]api.Repository](cli, "repo", "list", namespace, "--label=grade=pass"), 1)
	cli.runCommand("repo", "unlabel", name, "grade")
	f.requireStatus(204, f.AdminToken, "DELETE", path+"grade", nil)
	f.requireStatus(200, f.AdminToken, "PUT", path+"grade", input, api.IdempotencyKeyHeader, "key")
	require.Empty(f.t, runJSON[[]api.Repository](cli, "repo", "list", namespace, "--label=grade=pass"))
	f.requireStatus(400, f.AdminToken, "PUT", path+"a=b", input)
	f.requireStatus(400, f.AdminToken, "PUT", path+"grade", api.LabelRequest{})
	f.requireStatus(400, f.AdminToken, "PATCH", "/v1/repos/"+name, api.UpdateRequest{Labels: api.Labels{"a": "b"}}, "If-Match", `"wrong"`)
	require.Empty(f.t, runJSON[api.Repository](cli, "repo", "show", name).Labels)
}

func testRawFileHonorsRangeAndETag(f *fixture, namespace string) {
	name, content := namespace+"/app", testcluster.GenerateBytes(1, 3_000_000)
	repository, _ := f.createWithReadme(name)
	w := testcluster.CloneWorkTree(f.t, repository.GetAuthenticatedRemote())
	w.CommitFile("data", content)
	w.RunGit("push")
	tag := `"` + w.RunGit("rev-parse", "HEAD:data") + `"`
	for _, testCase := range []struct {
		header             []string
		status, start, end int
	}{
		{nil, 200, 0, 3_000_000},
		{[]string{"Range", "bytes=5-9"}, 206, 5, 10},
		{[]string{"Range", "bytes=-7"}, 206, 2_999_993, 3_000_000},
		{[]string{"Range", "bytes=1000000-", "If-Range", tag}, 206, 1_000_000, 3_000_000},
		{[]string{"Range", "bytes=5-9", "If-Range", `"other"`}, 200, 0, 3_000_000},
		{[]string{"Range", "bytes=0-1,5-9", "If-None-Match", `"other"`}, 200, 0, 3_000_000},
		{[]string{"Range", "bytes=5-9", "If-None-Match", `"other", W/` + tag}, 304, 0, 0},
	} {
		response := f.sendRequest(f.AdminToken, "GET", "/v1/repos/"+name+"/raw?path=data", nil, testCase.header...)
		require.Equal(f.t, testCase.status, response.StatusCode, testCase.header)
		require.Equal(f.t, tag, response.Header.Get("ETag"))
		require.True(f.t, bytes.Equal(content[testCase.start:testCase.end], response.Body), testCase.header)
		if testCase.status == 206 {
			require.Equal(f.t, fmt.Sprintf("bytes %d-%d/3000000", testCase.start, testCase.end-1), response.Header.Get("Content-Range"))
		}
	}
	response := f.sendRequest(f.AdminToken, "GET", "/v1/repos/"+name+"/raw?path=data", nil, "Range", "bytes=3000000-")
	require.Equal(f.t, []any{416, "bytes */3000000"}, []any{response.StatusCode, response.Header.Get("Content-Range")})
	body, err := f.newAdminClient().OpenFileRange(f.t.Context(), name, "", "data", 2_999_990, 100)
	require.NoError(f.t, err)
	defer body.Close()
	tail, err := io.ReadAll(body)
	require.NoError(f.t, err)
	require.Equal(f.t, content[2_999_990:], tail)
}

func testCachedArchivesAgreeWithGit(f *fixture, namespace string) {
	name := namespace + "/app"
	repository, _ := f.createWithReadme(name)
	w := testcluster.CloneWorkTree(f.t, repository.GetAuthenticatedRemote())
	commits := []string{w.CommitFile("data", testcluster.GenerateBytes(2, 2_200_000)), w.CommitFile("solution", []byte("42"))}
	w.RunGit("push")
	for index, commit := range commits {
		fork := fmt.Sprint(namespace, "/fork-", index)
		f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/"+name+"/forks", api.ForkRequest{Name: fork, Commit: commit})
		for _, prefix := range []string{"", "package/"} {
			query := "/archive?ref=" + commit + "&prefix=" + prefix
			built := f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+query, nil)
			archive, err := gzip.NewReader(bytes.NewReader(built))
			require.NoError(f.t, err)
			require.Equal(f.t, listArchiveNames(f.t, strings.NewReader(w.RunGit("archive", "--prefix="+prefix, commit))), listArchiveNames(f.t, archive))
			// With lfs=true, the archive is not cached.
			for _, suffix := range []string{"", "&lfs=true"} {
				require.True(f.t, bytes.Equal(built, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+fork+query+suffix, nil)))
			}
		}
	}
	for _, hidden := range []string{commits[1], w.RunGit("rev-parse", "HEAD^{tree}")} {
		f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/"+namespace+"/fork-0/archive?ref="+hidden, nil)
	}
}

func testImportDownloadsOnlyNewObjects(f *fixture, namespace string) {
	cli, source, directory := f.newCommandLine(), testcluster.NewWorkTree(f.t), f.t.TempDir()
	packPath := filepath.Join(directory, "received.pack")
	cli.environment = append(cli.environment, "GIT_TRACE_PACKFILE="+packPath)
	importSource := func() (receivedBytes int) {
		require.NoError(f.t, os.WriteFile(packPath, nil, 0o600))
		imported := runJSON[api.Repository](cli, "repo", "import", "file://"+source.Directory, namespace+"/app", "--force", "--prune", "--cache-dir", directory)
		require.Equal(f.t, source.RunGit("ls-remote", "."), source.RunGit("ls-remote", f.Nodes[0].GetRemote(imported.Name)))
		received, err := os.ReadFile(packPath)
		require.NoError(f.t, err)
		return len(received)
	}
	source.CommitFile("first", testcluster.GenerateBytes(1, 100_000))
	source.RunGit("branch", "old")
	require.Greater(f.t, importSource(), 100_000)
	source.CommitFile("second", testcluster.GenerateBytes(2, 10_000))
	source.RunGit("branch", "--move", "old", "old/new")
	require.Less(f.t, importSource(), 50_000)
	source.RunGit("notes", "add", "--message=note")
	require.Less(f.t, importSource(), 5_000)
	source.RunGit("commit", "--amend", "--message=Rewritten") // Git sends the files of this commit again.
	require.Less(f.t, importSource(), 50_000)
	require.Zero(f.t, importSource())

	// The scan for LFS pointers omits the history of earlier imports, but never one that had a pointer.
	source.CommitFile("pointer", fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 1\n", 1))
	arguments := []string{"repo", "import", "file://" + source.Directory, namespace + "/app", "--cache-dir", directory}
	cli.runCommand(append(arguments, "--allow-lfs-pointers")...)
	cli.requireFailure("contains 1 Git LFS pointers", arguments...)

	configPaths, err := filepath.Glob(filepath.Join(directory, "*/*/config"))
	require.NoError(f.t, err)
	require.Len(f.t, configPaths, 1)
	config, err := os.ReadFile(configPaths[0])
	require.NoError(f.t, err)
	require.NotContains(f.t, string(config), source.Directory, "a source URL can contain credentials")
}

func testResponsesReportTheirTiming(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithReadme(name)
	for _, path := range []string{"/v1/repos/" + name + "/tree", "/v1/repos/" + name + "-absent", "/" + name + ".git/info/refs?service=git-receive-pack"} {
		timing := f.sendRequest(f.AdminToken, "GET", path, nil).Header.Get("Server-Timing")
		require.Regexp(f.t, `^([a-z-]+(;desc="[^"]+")?;dur=\d+\.\d, )*total;dur=\d+\.\d$`, timing)
	}
}
