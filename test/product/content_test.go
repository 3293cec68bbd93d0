package product

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// contentPage has the fields of every paged content response.
type contentPage struct {
	Refs       []api.Ref
	Commits    []api.Commit
	Entries    []api.TreeEntry
	Files      []api.ChangedFile
	NextCursor string `json:"next_cursor"`
}

func (f *fixture) getContent(suffix string) []byte {
	f.t.Helper()
	return f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app"+suffix, nil)
}

// formatPages reads every page, seven items at a time, in the formats of the git commands they are compared to.
func (f *fixture) formatPages(suffix string) string {
	var lines []string
	for cursor := ""; ; {
		page := decodeJSON[contentPage](f.t, f.getContent(suffix+"&limit=7&cursor="+cursor))
		for _, ref := range page.Refs {
			lines = append(lines, fmt.Sprintf("%s %s [%s]", ref.Name, ref.ID, ref.Peeled))
		}
		for _, c := range page.Commits {
			lines = append(lines, fmt.Sprint(c.ID, " ", c.Tree, " ", c.Parents, " ", c.Author.Email, " ", c.Committer.Time.Unix(), " ", strings.TrimSpace(c.Message)))
		}
		for _, entry := range page.Entries {
			lines = append(lines, fmt.Sprintf("%s %s %s\t%s", entry.Mode, entry.Type, entry.ID, entry.Name))
		}
		for _, file := range page.Files {
			lines = append(lines, strings.ToUpper(file.Status[:1])+"\t"+file.Path)
		}
		if cursor = page.NextCursor; cursor == "" {
			return strings.Join(lines, "\n")
		}
	}
}

func listTarEntries(t *testing.T, archive io.Reader) (entries []string) {
	for reader := tar.NewReader(archive); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return entries
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		if header.Typeflag != tar.TypeXGlobalHeader {
			entries = append(entries, fmt.Sprintf("%s %c %o %q %x", header.Name, header.Typeflag, header.Mode, header.Linkname, sha256.Sum256(content)))
		}
	}
}

func (f *fixture) requireArchiveEqualsGit(reference *gittest.Repository) {
	archive, err := gzip.NewReader(bytes.NewReader(f.getContent("/archive")))
	require.NoError(f.t, err)
	expected := reference.RunGitWithInput(nil, "-c", "tar.umask=022", "archive", "main")
	require.Equal(f.t, listTarEntries(f.t, bytes.NewReader(expected)), listTarEntries(f.t, archive))
}

func TestContentEndpointsAgreeWithGit(t *testing.T) {
	f := startFixture(t)
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		reference := gittest.NewRepository(t, format)
		reference.AddCommits(30, 20, 900)
		reference.RunGit("tag", "--annotate", "--message=Release", "v1", "main~20")
		for i := range 12 {
			reference.RunGit("branch", fmt.Sprintf("topic/%d", i), fmt.Sprintf("main~%d", i))
		}
		f.requireStatus(201, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/parent", ObjectFormat: format.String()})
		reference.RunGit("push", "--mirror", f.Nodes[0].GetRemote("team/parent"))
		f.Nodes[0].ForkRepository("team/parent", "team/app")
		reference.AddCommits(12, 20, 900)
		reference.RunGit("push", f.Nodes[0].GetRemote("team/app"), "main")

		const refFormat, logFormat = "--format=%(refname) %(objectname) [%(*objectname)]", "--format=%H %T [%P] %ae %ct %s"
		shortID := reference.RunGit("rev-parse", "--short=9", "main~3")
		for suffix, arguments := range map[string][]string{
			"/refs?":                         {"for-each-ref", refFormat},
			"/refs?prefix=refs/heads/topic/": {"for-each-ref", refFormat, "refs/heads/topic/"},
			"/commits?":                      {"log", logFormat},
			"/commits?first_parent=true":     {"log", logFormat, "--first-parent"},
			"/commits?ref=" + shortID:        {"log", logFormat, shortID},
			"/tree?ref=v1":                   {"ls-tree", "v1"},
			"/tree?path=/module1/":           {"ls-tree", "main:module1"},
			"/compare?base=topic/1":          {"diff", "--name-status", "--no-renames", "topic/1", "main"},
			"/compare?base=main&head=v1":     {"diff", "--name-status", "--no-renames", "main", "v1"},
		} {
			require.Equal(t, reference.RunGit(arguments...), f.formatPages(suffix), suffix)
		}
		commit, err := f.admin.GetCommit(t.Context(), "team/app", "topic/3")
		require.NoError(t, err)
		require.Equal(t, reference.RunGit("rev-parse", "topic/3"), commit.ID)
		for _, path := range strings.Fields(reference.RunGit("diff", "--name-only", "main~1", "main")) {
			require.Equal(t, reference.RunGitWithInput(nil, "show", "main:"+path), f.getContent("/raw?path="+path))
		}
		f.requireArchiveEqualsGit(reference)
		f.requireStatus(200, f.AdminToken, "DELETE", "/v1/namespaces/team", nil)
	}
}

// drawChanges writes one random file and deletes those of files that conflict with it, and a few more.
// The names make Git's order of directories differ from byte order.
func drawChanges(random *rand.Rand, files map[string]api.FileChange) (changes []api.FileChange) {
	var components []string
	for range 1 + random.IntN(3) {
		components = append(components, []string{"a", "a.b", "a-b", "a0", "ü b"}[random.IntN(5)])
	}
	written := api.FileChange{
		Path: strings.Join(components, "/"), Content: new(fmt.Sprint(random.IntN(5))), Mode: []string{"100644", "100755", "120000"}[random.IntN(3)],
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if strings.HasPrefix(path, written.Path+"/") || strings.HasPrefix(written.Path, path+"/") || path != written.Path && random.IntN(20) == 0 {
			changes = append(changes, api.FileChange{Path: path, Delete: true})
			delete(files, path)
		}
	}
	files[written.Path] = written
	return append(changes, written)
}

func TestCreateCommitProducesExpectedFiles(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	random, files, parent := rand.New(rand.NewPCG(1, 1)), map[string]api.FileChange{}, ""
	expectedListings := map[string]string{}
	for range 60 {
		parent = f.createCommit("team/app", api.CommitRequest{ExpectedParent: parent, Message: "Edit", Author: testAuthor, Changes: drawChanges(random, files)})
		for _, path := range slices.Sorted(maps.Keys(files)) {
			expectedListings[parent] += fmt.Sprintf("%s blob %s\t%s\x00", files[path].Mode, gittest.ComputeID(object.TypeBlob, []byte(*files[path].Content)), path)
		}
	}
	large := testcluster.GenerateBytes(1, 3<<20)
	changes := []api.FileChange{{Path: "large", ContentBase64: large}, {Path: "empty", ContentBase64: []byte{}}}
	f.createCommit("team/app", api.CommitRequest{ExpectedParent: parent, Message: "Add", Author: testAuthor, Changes: changes})
	require.True(t, bytes.Equal(large, f.getContent("/raw?path=large")))
	require.Empty(t, f.getContent("/raw?path=empty"))

	reference := gittest.NewRepository(t, object.SHA1)
	reference.RunGit("fetch", f.Nodes[1].GetRemote("team/app"), "main:main")
	reference.RunGit("fsck", "--full", "--strict")
	for commit, expected := range expectedListings {
		require.Equal(t, expected, reference.RunGit("ls-tree", "-r", "-z", commit))
		changed := reference.RunGit("-c", "core.quotePath=false", "diff", "--name-status", "--no-renames", commit, "main")
		require.Equal(t, strings.ReplaceAll(changed, "T\t", "M\t"), f.formatPages("/compare?base="+commit))
	}
	f.requireArchiveEqualsGit(reference)
}

func TestCreateCommitIsCompareAndSwap(t *testing.T) {
	f := startFixture(t)
	_, root := f.createWithReadme("team/app")
	const writerCount = 16
	codes := make(chan string)
	for i := range writerCount {
		go func() {
			_, err := f.admin.CreateCommit(t.Context(), "team/app", newCommitRequest("", root, "a", fmt.Sprint(i)))
			codes <- client.GetCode(err)
		}()
	}
	counts := map[string]int{}
	for range writerCount {
		counts[<-codes]++
	}
	require.Equal(t, map[string]int{"": 1, client.CodeConflict: writerCount - 1}, counts)

	const path = "/v1/repos/team/app/commits"
	f.requireStatus(409, f.AdminToken, "POST", path, newCommitRequest("main", "", "a", "a"))
	input := newCommitRequest("topic", root, "a", "a")
	f.requireStatus(409, f.AdminToken, "POST", path, input)
	input.CreateBranch = true
	for _, invalidPath := range []string{"", "/a", "a/", "../a", ".git/config", "README/a", "a\x00b"} {
		input.Changes[0].Path = invalidPath
		f.requireStatus(400, f.AdminToken, "POST", path, input)
	}
	input.Changes[0].Path = "a"
	f.requireStatus(201, f.AdminToken, "POST", path, input)
}

func TestCreateCommit_acceptsOneOfConcurrentRootCommits(t *testing.T) {
	f := startFixture(t)
	for index := range 5 {
		name := f.Nodes[0].CreateRepository(fmt.Sprint("team/app", index)).Name
		statusCodes := make([]int, len(f.Nodes))
		var commits errgroup.Group
		for _, node := range f.Nodes {
			commits.Go(func() error {
				response, err := node.TrySend("POST", "/v1/repos/"+name+"/commits", newCommitRequest(node.ID, "", "a", "a"), nil)
				if err == nil {
					statusCodes[node.Index] = response.StatusCode
				}
				return err
			})
		}
		require.NoError(t, commits.Wait())
		require.ElementsMatch(t, []int{201, 400, 400}, statusCodes)
	}
}

func TestCreateCommit_rootCommitNeedsOrphanUnlessEmpty(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/parent")
	root := f.createCommit("team/parent", newCommitRequest("master", "", "a", "a"))
	f.Nodes[0].ForkRepository("team/parent", "team/app")
	const path = "/v1/repos/team/app/commits"
	for _, test := range []struct {
		branch, parent       string
		createBranch, orphan bool
		expectedStatus       int
	}{
		{"mian", "", false, false, 400},
		{"", "", false, false, 400},
		{"heads/master", "", false, false, 400},
		{"mian", "", true, false, 400},
		{"mian", root, true, true, 400},
		{"refs/heads/master", "", false, false, 409},
		{"master", "", false, true, 409},
		{"pages", "", false, true, 201},
	} {
		input := newCommitRequest(test.branch, test.parent, "b", "b")
		input.CreateBranch, input.Orphan = test.createBranch, test.orphan
		f.requireStatus(test.expectedStatus, f.AdminToken, "POST", path, input)
	}
	require.Len(t, decodeJSON[api.RefList](t, f.getContent("/refs")).Refs, 2)
	require.Empty(t, decodeJSON[api.Commit](t, f.getContent("/commits/pages")).Parents)
}

func TestForkAtCommitHidesLaterContent(t *testing.T) {
	f := startFixture(t)
	_, task := f.createWithReadme("team/parent")
	solution := f.createCommit("team/parent", newCommitRequest("main", task, "solution", "42"))
	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/team/parent/forks", api.ForkRequest{Name: "team/app", Commit: task})
	require.Equal(t, task, decodeJSON[api.Commit](t, f.getContent("/commits/main")).ID)
	for _, suffix := range []string{"/commits/", "/commits?ref=", "/tree?ref=", "/raw?path=solution&ref=", "/compare?base=", "/archive?ref="} {
		for _, revision := range []string{solution, solution[:7]} {
			f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/app"+suffix+revision, nil)
		}
	}
	input := newCommitRequest("topic", solution, "a", "a")
	input.CreateBranch = true
	f.requireStatus(400, f.AdminToken, "POST", "/v1/repos/team/app/commits", input)
}

func TestContent_comparisonOfManyTreesUsesExclusiveWorker(t *testing.T) {
	f := startFixture(t)
	_, base := f.createWithReadme("team/app")
	input := newCommitRequest("main", base, "file", "content")
	for index := range 10 {
		path := fmt.Sprint(index, strings.Repeat("/d", 2000))
		input.Changes = append(input.Changes, api.FileChange{Path: path, Content: new("content")})
	}
	f.createCommit("team/app", input)

	const metric = "gitfleet_worker_exclusive_calls_total"
	previousCount := f.SumMetric(metric)
	require.Len(t, decodeJSON[contentPage](t, f.getContent("/compare?base="+base)).Files, len(input.Changes))
	require.Greater(t, f.SumMetric(metric), previousCount)
}
