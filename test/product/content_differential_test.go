package product

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

// contentChecker compares the content endpoints of the repository name with git's output for reference.
type contentChecker struct {
	*fixture
	t         *testing.T
	name      string
	reference *gittest.Repository
	random    *rand.Rand
}

func (c *contentChecker) getBody(endpoint string, query url.Values) []byte {
	response := c.Nodes[c.random.IntN(len(c.Nodes))].Send("GET", "/v1/repos/"+c.name+"/"+endpoint+"?"+query.Encode(), nil)
	require.Equal(c.t, 200, response.StatusCode, "%s %q: %s", endpoint, query, response.Body)
	return response.Body
}

// readAllPages concatenates pages of random sizes.
func (c *contentChecker) readAllPages(endpoint string, query url.Values) (all contentPage) {
	for {
		query.Set("limit", fmt.Sprint(1+c.random.IntN(12)))
		page := decodeJSON[contentPage](c.t, c.getBody(endpoint, query))
		all.Refs, all.Commits = append(all.Refs, page.Refs...), append(all.Commits, page.Commits...)
		all.Entries, all.Files = append(all.Entries, page.Entries...), append(all.Files, page.Files...)
		if query.Set("cursor", page.NextCursor); page.NextCursor == "" {
			return all
		}
	}
}

// listRecords runs git and returns the NUL-terminated records of its output.
func (c *contentChecker) listRecords(arguments ...string) []string {
	records := strings.Split(string(c.reference.RunGitWithInput(nil, arguments...)), "\x00")
	return records[:len(records)-1]
}

// decodeName returns the exact bytes of a name in a response.
func (c *contentChecker) decodeName(text, encoded string) string {
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	require.NoError(c.t, err)
	return cmp.Or(string(decoded), text)
}

func (c *contentChecker) checkRefs() {
	var lines []string
	for _, ref := range c.readAllPages("refs", url.Values{}).Refs {
		name := c.decodeName(ref.Name, ref.NameBase64)
		if lines = append(lines, ref.ID+" "+name); ref.Peeled != "" {
			lines = append(lines, ref.Peeled+" "+name+"^{}")
		}
	}
	require.Equal(c.t, strings.Split(c.reference.RunGit("show-ref", "--dereference"), "\n"), lines)
}

func formatCommit(commit api.Commit) []string {
	fields := []string{commit.ID, commit.Tree, strings.Join(commit.Parents, " "), commit.Message}
	for _, signature := range []api.Signature{commit.Author, commit.Committer} {
		_, offset := signature.Time.Zone()
		fields = append(fields, signature.Name, signature.Email, fmt.Sprint(signature.Time.Unix(), offset))
	}
	return fields
}

// convertRawDate converts the zone of git's "SECONDS ZONE" to seconds. RFC 3339 has no offset of a day or more.
func convertRawDate(date string) string {
	seconds, zone, _ := strings.Cut(date, " ")
	number, _ := strconv.Atoi(zone)
	offset := number/100*3600 + number%100*60
	if max(offset, -offset) >= 24*3600 {
		offset = 0
	}
	return fmt.Sprint(seconds, " ", offset)
}

func (c *contentChecker) checkLog(revision string, firstParent bool) {
	arguments := []string{"log", "-z", "--date=raw", "--format=%H%x00%T%x00%P%x00%B%x00%an%x00%ae%x00%ad%x00%cn%x00%ce%x00%cd", revision}
	if firstParent {
		arguments = append(arguments, "--first-parent")
	}
	expected := slices.Collect(slices.Chunk(c.listRecords(arguments...), 10))
	commits := c.readAllPages("commits", url.Values{"ref": {revision}, "first_parent": {fmt.Sprint(firstParent)}}).Commits
	require.Len(c.t, commits, len(expected), revision)
	for index, fields := range expected {
		for field := range fields {
			fields[field] = string([]rune(fields[field])) // As in JSON, each invalid byte becomes U+FFFD.
		}
		fields[6], fields[9] = convertRawDate(fields[6]), convertRawDate(fields[9])
		require.Equal(c.t, fields, formatCommit(commits[index]), "commit %d of %q", index, revision)
	}
	require.Equal(c.t, expected[0], formatCommit(decodeJSON[api.Commit](c.t, c.getBody("commits/"+url.PathEscape(revision), nil))))
}

// checkDirectory compares the listing and archive of path, the content of one file, and one subdirectory.
func (c *contentChecker) checkDirectory(revision, path string) {
	query := url.Values{"ref": {revision}, "path": {path}}
	archive, err := gzip.NewReader(bytes.NewReader(c.getBody("archive", query)))
	require.NoError(c.t, err)
	expectedArchive := c.reference.RunGitWithInput(nil, "-c", "tar.umask=022", "archive", revision+":"+path)
	require.Equal(c.t, listTarEntries(c.t, bytes.NewReader(expectedArchive)), listTarEntries(c.t, archive), query)

	lines, paths := []string{}, map[string][]string{}
	for _, entry := range c.readAllPages("tree", query).Entries {
		name, size := c.decodeName(entry.Name, entry.NameBase64), "-"
		if entry.Size != nil {
			size = fmt.Sprint(*entry.Size)
		}
		lines = append(lines, fmt.Sprintf("%s %s %s %7s\t%s", entry.Mode, entry.Type, entry.ID, size, name))
		paths[entry.Type] = append(paths[entry.Type], path+name)
	}
	require.Equal(c.t, c.listRecords("ls-tree", "-z", "--long", revision+":"+path), lines, query)
	if len(paths["blob"]) > 0 {
		file := drawItem(c.random, paths["blob"])
		expected := c.reference.RunGitWithInput(nil, "cat-file", "blob", revision+":"+file)
		require.Equal(c.t, string(expected), string(c.getBody("raw", url.Values{"ref": {revision}, "path": {file}})))
	}
	if len(paths["tree"]) > 0 {
		c.checkDirectory(revision, drawItem(c.random, paths["tree"])+"/")
	}
}

func (c *contentChecker) checkComparison(base, head string) {
	records, zeroID := []string{}, strings.Repeat("0", 2*c.reference.Format.Size())
	for _, file := range c.readAllPages("compare", url.Values{"base": {base}, "head": {head}}).Files {
		letter := strings.ToUpper(file.Status[:1])
		if letter == "M" && file.OldMode[:2] != file.NewMode[:2] {
			letter = "T"
		}
		change := fmt.Sprintf(":%06s %06s %s %s %s", file.OldMode, file.NewMode, cmp.Or(file.OldID, zeroID), cmp.Or(file.NewID, zeroID), letter)
		records = append(records, change, c.decodeName(file.Path, file.PathBase64))
	}
	require.Equal(c.t, c.listRecords("diff-tree", "-r", "-z", "--no-renames", base+"^{tree}", head+"^{tree}"), records, "%s..%s", base, head)
}

// drawEdit returns a change that replaces or deletes a file of parent, or adds one next to it,
// and the equivalent input of `git update-index --index-info`.
func (c *contentChecker) drawEdit(parent string) (change api.FileChange, indexInfo string) {
	files := append(c.listRecords("ls-tree", "-r", "-z", parent), "100644 blob absent\tnew")
	description, path, _ := strings.Cut(drawItem(c.random, files), "\t")
	mode := description[:6]
	switch choice := c.random.IntN(4); {
	case choice == 0 || path == "new":
		path, mode = path+".added/file", "100644"
	case choice == 1:
		change.Delete, mode = true, "0"
	case choice == 2 || mode == "120000" || mode == "160000":
		mode = drawItem(c.random, []string{"100644", "100755", "120000"})
		change.Mode = mode
	}
	if change.Path = path; !utf8.ValidString(path) {
		change.Path, change.PathBase64 = "", []byte(path)
	}
	if !change.Delete {
		change.Content = new("edited")
	}
	blob := bytes.TrimSpace(c.reference.RunGitWithInput([]byte("edited"), "hash-object", "-w", "--stdin"))
	return change, fmt.Sprintf("%s %s\t%s\x00", mode, blob, path)
}

// checkCommitCreation requires the id that git gives to the same edit of parent.
func (c *contentChecker) checkCommitCreation(parent string) {
	change, indexInfo := c.drawEdit(parent)
	author := api.Signature{Name: testAuthor.Name, Email: testAuthor.Email, Time: time.Unix(1_800_000_000, 0).UTC()}
	commit, err := c.admin.CreateCommit(c.t.Context(), c.name, api.CommitRequest{
		Branch: fmt.Sprint("edit-", c.random.Uint64()), CreateBranch: true, ExpectedParent: parent, Message: "Edit", Author: author, Changes: []api.FileChange{change},
	})
	require.NoError(c.t, err)
	c.reference.RunGit("read-tree", parent)
	c.reference.RunGitWithInput([]byte(indexInfo), "update-index", "-z", "--index-info")
	expected := c.reference.RunGit("commit-tree", "-p", parent, "-m", "Edit", c.reference.RunGit("write-tree"))
	require.Equal(c.t, expected, commit.ID, "%q on %s", indexInfo, parent)
}

// checkRepository compares the refs, and every other endpoint at sampleCount random commits.
func (c *contentChecker) checkRepository(sampleCount int) {
	c.checkRefs()
	commits := strings.Fields(c.reference.RunGit("rev-list", "--all"))
	for index := range sampleCount {
		commit := drawItem(c.random, commits)
		c.checkLog(commit, index%3 == 2)
		c.checkDirectory(commit, "")
		c.checkComparison(drawItem(c.random, commits), commit)
		c.checkCommitCreation(commit)
	}
}

func (f *fixture) pushReference(t *testing.T, name string, reference *gittest.Repository, seed uint64) *contentChecker {
	f.Nodes[0].Call("POST", "/v1/repos", api.CreateRequest{Name: name, ObjectFormat: reference.Format.String()}, nil)
	reference.RunGit("push", "--mirror", f.Nodes[0].GetRemote(name))
	return &contentChecker{f, t, name, reference, rand.New(rand.NewPCG(seed, 2))}
}

func TestContent_irregularHistoriesAgreeWithGit(t *testing.T) {
	f := startFixture(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := f.pushReference(t, fmt.Sprint("team/seed-", seed), generateIrregularHistory(t, object.Format(seed%2), seed), seed)
			c.checkRepository(12)
			for _, revision := range []string{"main", "empty", "commit-nested", "caf\xe9"} {
				c.checkLog(revision, false)
				c.checkDirectory(revision, "")
				c.checkComparison(revision, "tree-annotated")
			}
			c.checkDirectory("tree-nested", "")
			require.Equal(t, "key", string(c.getBody("raw", url.Values{"ref": {"blob-nested"}})))
		})
	}
}

func TestCreateCommit_replacingLinkOrSubmoduleNeedsMode(t *testing.T) {
	f := startFixture(t)
	reference := gittest.NewRepository(t, object.SHA1)
	blob := bytes.TrimSpace(reference.RunGitWithInput([]byte("target"), "hash-object", "-w", "--stdin"))
	tree := reference.RunGitWithInput(fmt.Appendf(nil, "120000 blob %s\tlink\n160000 commit %s\tmodule\n", blob, strings.Repeat("1", 40)), "mktree")
	parent := reference.RunGit("commit-tree", "-m", "Add", string(bytes.TrimSpace(tree)))
	reference.RunGit("update-ref", "refs/heads/main", parent)
	f.pushReference(t, "team/app", reference, 0)
	for path, kind := range map[string]string{"link": "symbolic link", "module": "submodule"} {
		input := newCommitRequest("main", parent, path, "content")
		require.Contains(t, string(f.requireStatus(400, f.AdminToken, "POST", "/v1/repos/team/app/commits", input)), kind)
		input.Changes[0].Mode = "100644"
		parent = f.createCommit("team/app", input)
	}
}
