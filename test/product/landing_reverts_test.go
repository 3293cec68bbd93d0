package product

import (
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func (f *fixture) setLanding(name, landing string) {
	f.t.Helper()
	repository, err := f.admin.UpdateRepository(f.t.Context(), name, api.UpdateRequest{Landing: &landing})
	require.NoError(f.t, err)
	require.Equal(f.t, landing, repository.Landing)
}

func (f *fixture) readLines(name string) string {
	f.t.Helper()
	return string(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+name+"/raw?path=lines", nil))
}

// The change of line 3 is in the context of that of line 5, so git would not recognize a replayed commit.
func testLandingKeepsARevertAfterEveryKindOfPull(f *fixture, namespace string) {
	for _, option := range []string{"--rebase", "--no-rebase", "--none"} {
		name := namespace + "/app" + option
		f.createWithLines(name)
		w := f.cloneRepository(name)
		f.appendFile(name, "lines", []byte(formatNumberedLines(3)))
		w.CommitFile("lines", []byte(formatNumberedLines(5, 15)))
		landHead(w)
		f.appendFile(name, "lines", []byte(formatNumberedLines(3, 15)))
		w.CommitFile("lines", []byte(formatNumberedLines(5, 10, 15)))
		if option != "--none" {
			w.RunGit("pull", option, "--no-edit")
		}
		for _, path := range []string{"first", "second"} {
			landHead(w)
			require.Equal(f.t, formatNumberedLines(3, 10, 15), f.readLines(name), option)
			f.appendFile(name, path, []byte(path))
			w.CommitFile(path+"-own", nil)
		}
	}
}

func testLandingReportsAnEditOfARevertedLineAsAConflict(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "lines", []byte(formatNumberedLines(15)))
	w.CommitFile("lines", []byte(strings.Replace(formatNumberedLines(), "line 5\n", "n = 10\nline 5\n", 1)))
	landHead(w)
	f.appendFile(name, "lines", []byte(formatNumberedLines(15)))
	w.CommitFile("lines", []byte(strings.Replace(formatNumberedLines(), "line 5\n", "n=20\n", 1)))
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "merge conflict in lines")
	_, err = w.TryGit("pull", "--no-rebase", "--no-edit")
	require.Error(f.t, err)
	require.NotEmpty(f.t, w.RunGit("ls-files", "--unmerged"))
}

func testLandingByMergeHonorsAnEarlierReplay(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	f.createWithLines(name)
	f.setLanding(name, api.LandingRebase)
	w := f.cloneRepository(name)
	f.appendFile(name, "lines", []byte(formatNumberedLines(3)))
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	reverted := f.appendFile(name, "lines", []byte(formatNumberedLines(3)))
	f.setLanding(name, api.LandingMerge)
	require.Contains(t, landHead(w), "Already landed: main is at "+reverted)

	next := w.CommitFile("lines", []byte(formatNumberedLines(5, 10)))
	landHead(w)
	require.Equal(t, []string{reverted, next}, f.readCommit(name, "main").Parents)
	require.Equal(t, formatNumberedLines(3, 10), f.readLines(name))
	f.cloneRepository(name).RunGit("fsck", "--strict")
}

func testLandingByRebaseRefusesAMergingPull(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithLines(name)
	f.setLanding(name, api.LandingRebase)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	f.appendFile(name, "lines", []byte(formatNumberedLines()))
	w.RunGit("pull", "--no-rebase", "--no-edit")
	w.CommitFile("next", nil)
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "cannot be replayed")
	require.Equal(f.t, formatNumberedLines(), f.readLines(name))
}

func testLandingSettingIsInheritedAndValidated(f *fixture, namespace string) {
	t, name := f.t, namespace+"/app"
	created, err := f.admin.CreateRepository(t.Context(), api.CreateRequest{Name: name, Landing: api.LandingRebase})
	require.NoError(t, err)
	require.Equal(t, api.LandingRebase, created.Landing)
	base := f.createCommit(name, newCommitRequest("main", "", "lines", formatNumberedLines()))
	for forkName, test := range map[string]struct {
		input       api.ForkRequest
		expected    string
		parentCount int
	}{
		"whole":      {api.ForkRequest{}, api.LandingRebase, 1},
		"restricted": {api.ForkRequest{Commit: base}, api.LandingRebase, 1},
		"merging":    {api.ForkRequest{Landing: api.LandingMerge}, api.LandingMerge, 2},
	} {
		test.input.Name = namespace + "/" + forkName
		fork, err := f.admin.ForkRepository(t.Context(), name, test.input)
		require.NoError(t, err)
		require.Equal(t, test.expected, fork.Landing)
		w := f.cloneRepository(fork.Name)
		f.appendFile(fork.Name, "other", []byte("other"))
		w.CommitFile("own", nil)
		landHead(w)
		tip := f.readCommit(fork.Name, "main")
		require.Len(t, tip.Parents, test.parentCount, forkName)

		// A REST commit has no earlier id that a merge would have to preserve.
		input := newCommitRequest("main", base, "rest", "rest\n")
		input.Land = true
		require.Equal(t, []string{tip.ID}, f.readCommit(fork.Name, f.createCommit(fork.Name, input)).Parents)
	}
	for _, invalid := range []string{"squash", "Merge", ""} {
		f.requireStatus(http.StatusBadRequest, f.AdminToken, "PATCH", "/v1/repos/"+name, api.UpdateRequest{Landing: &invalid})
	}
	f.requireStatus(http.StatusBadRequest, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: namespace + "/invalid", Landing: "squash"})
}
