package product

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestComparePairsBaseNamesLikeGit(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		editedLines []int
		paths       []string
	}{
		"team/dissimilar": {[]int{0, 1, 2, 3, 4}, []string{"a/lines"}},
		"team/ambiguous":  {[]int{0, 1}, []string{"a/lines", "b/lines"}},
		"team/unique":     {[]int{0, 1}, []string{"a/lines"}},
	} {
		base := f.createWithLines(name)
		w := f.cloneRepository(name)
		w.RunGit("rm", "lines")
		w.CommitFile("renamed", []byte(formatNumberedLines()+"x\n"))
		for _, path := range test.paths {
			w.CommitFile(path, []byte(formatNumberedLines(test.editedLines...)))
		}
		w.RunGit("push")
		var targets []string
		for _, file := range decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/compare?head=main&base="+base, nil)).Files {
			if file.RenamedFrom != "" {
				targets = append(targets, file.Path)
			}
		}
		require.Equal(t, []string{w.RunGit("diff", "--name-only", "--diff-filter=R", base, "HEAD")}, targets, name)
	}
}

func TestComparePrefersTheBaseNameInATie(t *testing.T) {
	f := startFixture(t)
	base := f.createWithLines("team/app")
	w := f.cloneRepository("team/app")
	w.RunGit("rm", "lines")
	for _, path := range []string{"a/first", "a/lines"} {
		w.CommitFile(path, []byte(formatNumberedLines(0, 1, 2, 3, 4)))
	}
	w.RunGit("push")
	require.Equal(t, "a/lines", w.RunGit("diff", "--name-only", "--diff-filter=R", base, "HEAD"))
	files := decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/compare?head=main&base="+base, nil)).Files
	require.Equal(t, "lines", files[1].RenamedFrom)
}

func TestCompareConsidersFourSourcesOfARename(t *testing.T) {
	f := startFixture(t)
	f.createWithLines("team/app")
	w := f.cloneRepository("team/app")
	var base string
	for index := range 5 {
		base = w.CommitFile(fmt.Sprint("old/", index), []byte(formatNumberedLines()+strings.Repeat("old\n", 1+index)))
	}
	w.RunGit("rm", "-r", "old")
	for index := range 5 {
		w.CommitFile(fmt.Sprint("new/file", index), []byte(formatNumberedLines()+fmt.Sprintln(index)))
	}
	w.RunGit("push")
	var targets []string
	for _, file := range decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/compare?head=main&base="+base, nil)).Files {
		if file.RenamedFrom != "" {
			targets = append(targets, file.Path)
		}
	}
	require.Len(t, targets, 4)
	require.Equal(t, strings.Fields(w.RunGit("diff", "--name-only", "--diff-filter=R", base, "HEAD")), targets)
}

func TestCompareSelectsTheSourcesOfRenamesLikeGit(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		// suffixes has the last lines of each deleted file.
		suffixes   []string
		addedName  string
		addedCount int
	}{
		"team/names": {[]string{"a\n", "aa\n", "aaa\n", "aaaa\n", "aaaaa\n"}, "index", 5},
		"team/tie":   {[]string{"aaa\n", "bbb\n", "ccc\n", "ddd\n", "e\n"}, "main", 2},
	} {
		f.createWithLines(name)
		w := f.cloneRepository(name)
		var base string
		for index, suffix := range test.suffixes {
			base = w.CommitFile(fmt.Sprintf("old/%d/index", index), []byte(formatNumberedLines()+suffix))
		}
		w.RunGit("rm", "-r", "old")
		for index := range test.addedCount {
			w.CommitFile(fmt.Sprintf("new/%d/%s", index, test.addedName), []byte(formatNumberedLines()+fmt.Sprintln(index)))
		}
		w.RunGit("push")
		var expected, actual [][]string
		for line := range strings.Lines(w.RunGit("diff", "--name-status", "--diff-filter=R", base, "HEAD")) {
			expected = append(expected, strings.Fields(line)[1:])
		}
		for _, file := range decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/compare?head=main&base="+base, nil)).Files {
			if file.RenamedFrom != "" {
				actual = append(actual, []string{file.RenamedFrom, file.Path})
			}
		}
		require.NotEmpty(t, expected, name)
		assert.Equal(t, expected, actual, name)
	}
}

func TestCompareCountsEmptyFilesAndLinksAmongTheSourcesOfARename(t *testing.T) {
	f := startFixture(t)
	for name, createFile := range map[string]func(path string) error{
		"team/empty": func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"team/link":  func(path string) error { return os.Symlink(formatNumberedLines(), path) },
	} {
		f.createWithLines(name)
		w := f.cloneRepository(name)
		require.NoError(t, createFile(filepath.Join(w.Directory, "a")))
		w.RunGit("add", "a")
		var base string
		for index := range 4 {
			base = w.CommitFile(fmt.Sprint("old/", index), []byte(formatNumberedLines()+fmt.Sprintln(index)))
		}
		w.RunGit("rm", "-r", "a", "old")
		w.CommitFile("new", []byte(formatNumberedLines()+"new\n"))
		w.RunGit("push")
		var actual []string
		for _, file := range decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/compare?head=main&base="+base, nil)).Files {
			if file.RenamedFrom != "" {
				actual = append(actual, file.RenamedFrom, file.Path)
			}
		}
		assert.Equal(t, strings.Fields(w.RunGit("diff", "--name-status", "--diff-filter=R", base, "HEAD"))[1:], actual, name)
	}
}

func TestCompareCountsAnEmptyFileForTheUniquenessOfABaseName(t *testing.T) {
	f := startFixture(t)
	f.createWithLines("team/app")
	w := f.cloneRepository("team/app")
	w.CommitFile("old/empty/index", []byte{})
	w.CommitFile("old/index", []byte(formatNumberedLines()+"longer suffix\n"))
	base := w.CommitFile("old/other", []byte(formatNumberedLines()))
	w.RunGit("rm", "-r", "old")
	w.CommitFile("new/index", []byte(formatNumberedLines()+"new\n"))
	w.RunGit("push")
	require.Equal(t, []string{"old/other", "new/index"}, strings.Fields(w.RunGit("diff", "--name-status", "--diff-filter=R", base, "HEAD"))[1:])
	files := decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/compare?head=main&base="+base, nil)).Files
	require.Equal(t, "old/other", files[0].RenamedFrom)
}
