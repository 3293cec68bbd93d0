package product

import (
	"strings"

	"github.com/stretchr/testify/require"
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
