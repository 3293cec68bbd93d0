package product

import (
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func testLandingAcceptsAMergeAfterTheRevertOfARevert(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	w.RunGit("checkout", "-b", "feature")
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	f.appendFile(name, "lines", []byte(formatNumberedLines()))
	w.CommitFile("correction", nil)
	w.RunGit("checkout", "main")
	w.RunGit("pull", "--ff-only")
	w.RunGit("revert", "--no-edit", "HEAD")
	w.RunGit("merge", "--no-edit", "feature")
	f.appendFile(name, "later", []byte("later"))
	w.RunGit("pull", "--no-rebase", "--no-edit")
	landHead(w)
}

func testLandingKeepsTheRevertOfADeletionInARenamedFile(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "lines", []byte(formatNumberedLines(3)))
	w.CommitFile("lines", []byte(strings.Replace(formatNumberedLines(), "line 5\n", "", 1)))
	landHead(w)
	f.appendFile(name, "lines", []byte(formatNumberedLines(3)))
	f.appendFile(name, ".gitattributes", []byte("* merge=union\n"))
	other := f.cloneRepository(name)
	other.RunGit("mv", "lines", "renamed")
	other.CommitFile("renamed", []byte(formatNumberedLines(3, 15)))
	landHead(other)
	w.RunGit("pull", "--rebase")
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "reapplies")
}

func testLandingKeepsARevertAfterAMergingPullWithLaterChanges(f *fixture, namespace string) {
	for _, test := range []struct {
		name, issue, baseContent, laterContent string
		mergesBranch                           bool
	}{
		{"branch", "a reverted change lands again with a merged branch that precedes the revert", "first\n", "", true},
		{"emptied", "a merging pull lands a reverted change again after one of its files was emptied", "first\nsecond\n", "", false},
		{"edited", "a merging pull lands a reverted change again after one of its lines was edited", "first\n", "third\n", false},
	} {
		name := namespace + "/" + test.name
		f.createWithLines(name)
		f.appendFile(name, "lines", []byte(test.baseContent))
		w := f.cloneRepository(name)
		f.appendFile(name, "other", []byte("other"))
		w.CommitFile("reverted", []byte("reverted\n"))
		w.CommitFile("lines", []byte("second\n"))
		w.RunGit("reset", "--soft", "HEAD~2")
		w.RunGit("commit", "--message=Change two files")
		landHead(w)

		other := f.cloneRepository(name)
		other.RunGit("checkout", "-b", "library")
		other.CommitFile("library", []byte("library\n"))
		other.RunGit("checkout", "main")
		other.RunGit("revert", "--no-edit", "HEAD")
		other.RunGit("push", "origin", "main", "library")

		if !test.mergesBranch {
			w.CommitFile("lines", []byte(test.laterContent))
		}
		w.RunGit("pull", "--no-rebase", "--no-edit")
		if test.mergesBranch {
			w.RunGit("merge", "--no-edit", "origin/library")
		}
		require.NotEmpty(f.t, w.RunGit("ls-files", "reverted"))
		_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
		if err != nil {
			require.ErrorContains(f.t, err, "reapplies")
		}
		knownbug.ExpectFailure(f.t, test.issue, func(t require.TestingT) { require.Error(t, err) })
	}
}
