package product

import (
	"strings"

	"github.com/stretchr/testify/assert"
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

func testLandingKeepsARevertAfterAMergingPullWithLaterChanges(f *fixture, namespace string) {
	for _, test := range []struct {
		name, baseContent, laterContent string
		mergesBranch                    bool
	}{
		{"branch", "first\n", "", true},
		{"emptied", "first\nsecond\n", "", false},
		{"edited", "first\n", "third\n", false},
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
		require.ErrorContains(f.t, err, "reapplies", test.name)
	}
}

func testLandingRefusesOnlyMergesThatRestoreAnUndonePart(f *fixture, namespace string) {
	landed, padding := formatNumberedLines(5, 15), strings.Repeat("x", 4<<20)
	rewriteLine := func(content, text string) string { return strings.Replace(content, "edited line 15", text, 1) }
	for caseName, test := range map[string]struct {
		upstream string
		// versions has the file of the merge commit and of each later commit.
		versions  []string
		isRefused bool
	}{
		"partial":    {formatNumberedLines(15), []string{landed}, true},
		"conflict":   {rewriteLine(formatNumberedLines(15), "theirs"), []string{rewriteLine(landed, "resolved")}, true},
		"adjacent":   {formatNumberedLines(4, 14), []string{formatNumberedLines(4, 5, 14, 15)}, true},
		"resolved":   {rewriteLine(landed, "theirs"), []string{rewriteLine(landed, "resolved")}, false},
		"removed":    {formatNumberedLines(15), []string{landed, formatNumberedLines(10, 15)}, false},
		"neighbor":   {formatNumberedLines(15), []string{formatNumberedLines(5, 6, 15), formatNumberedLines(6, 15)}, false},
		"retained":   {formatNumberedLines(15), []string{formatNumberedLines(5, 6, 15)}, true},
		"reworded":   {formatNumberedLines(5), []string{rewriteLine(formatNumberedLines(5, 14, 15), "reworded")}, true},
		"large":      {formatNumberedLines(15) + padding, []string{landed + padding}, true},
		"large-kept": {landed + padding, []string{landed + padding}, false},
		"deliberate": {formatNumberedLines(15), []string{landed, formatNumberedLines(15), landed}, false},
	} {
		name := namespace + "/" + caseName
		f.createWithLines(name)
		w := f.cloneRepository(name)
		f.appendFile(name, "other", []byte("other"))
		w.CommitFile("lines", []byte(landed))
		landHead(w)
		f.appendFile(name, "lines", []byte(test.upstream))
		if _, err := w.TryGit("pull", "--no-rebase", "--no-commit"); err != nil {
			require.NotEmpty(f.t, w.RunGit("ls-files", "--unmerged"), "%s: %v", caseName, err)
		}
		for _, version := range test.versions {
			w.CommitFile("lines", []byte(version))
		}
		if _, err := w.TryGit("push", "origin", "HEAD:refs/land/main"); test.isRefused {
			assert.ErrorContains(f.t, err, "reapplies", caseName)
		} else {
			assert.NoError(f.t, err, caseName)
		}
	}
}

func testLandingKeepsARevertAcrossSiblingCopiesAndSplitFiles(f *fixture, namespace string) {
	for caseName, test := range map[string]struct {
		keptLines []int
		isSibling bool
	}{
		"sibling-whole": {nil, true}, "sibling-part": {[]int{15}, true}, "sibling-kept": {[]int{5, 15}, true},
		"split-whole": {nil, false}, "split-kept": {[]int{5, 15}, false},
	} {
		name := namespace + "/" + caseName
		f.createWithLines(name)
		w := f.cloneRepository(name)
		w.CommitFile("staged", []byte("staged"))
		w.RunGit("push", "origin", "HEAD:refs/heads/staging")
		w.RunGit("reset", "--hard", "HEAD~")
		f.appendFile(name, "other", []byte("other"))
		w.CommitFile("lines", []byte(formatNumberedLines(5, 15)))
		landHead(w)
		upstream := formatNumberedLines(append(test.keptLines, 10)...)
		f.appendFile(name, "lines", []byte(upstream))
		if test.isSibling {
			w.RunGit("push", "origin", "HEAD:refs/land/staging")
			w.RunGit("fetch")
			w.RunGit("reset", "--hard", "origin/staging")
		} else {
			other := f.cloneRepository(name)
			other.RunGit("mv", "lines", "first")
			other.CommitFile("second", []byte(upstream+"tail\n"))
			other.RunGit("push")
		}
		w.RunGit("pull", "--no-rebase", "--no-edit")
		if _, err := w.TryGit("push", "origin", "HEAD:refs/land/main"); len(test.keptLines) < 2 {
			assert.ErrorContains(f.t, err, "reapplies", caseName)
		} else {
			assert.NoError(f.t, err, caseName)
		}
	}
}
