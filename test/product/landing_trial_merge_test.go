package product

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLandingTrialMerge(t *testing.T) {
	startFixture(t).runSubtests(map[string]func(*fixture, string){
		"binary":    testLandingAcceptsARegeneratedLargeBinary,
		"sibling":   testLandingAcceptsSiblingEditsOfALargeText,
		"insertion": testLandingKeepsTheRevertOfAnEditedInsertion,
		"basename":  testLandingKeepsARevertInAFilePairedByBaseName,
		"renamed":   testLandingKeepsARevertInRenamedLargeTexts,
	})
}

func testLandingAcceptsARegeneratedLargeBinary(f *fixture, namespace string) {
	name, padding := namespace+"/app", strings.Repeat("\x00", 4<<20)
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	w.CommitFile("lines", []byte(padding+"original"))
	landHead(w)
	f.appendFile(name, "lines", []byte(padding+"upstream"))
	w.RunGit("pull", "--no-rebase", "--no-commit", "--strategy-option=theirs")
	w.CommitFile("lines", []byte(padding+"regenerated"))
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.NoError(f.t, err)
}

func testLandingAcceptsSiblingEditsOfALargeText(f *fixture, namespace string) {
	name, padding := namespace+"/app", strings.Repeat("x", 4<<20)
	f.createWithLines(name)
	f.appendFile(name, "lines", []byte(formatNumberedLines()+padding))
	w := f.cloneRepository(name)
	w.CommitFile("staged", []byte("staged"))
	w.RunGit("push", "origin", "HEAD:refs/heads/staging")
	w.RunGit("reset", "--hard", "HEAD~")
	f.appendFile(name, "other", []byte("other"))
	w.CommitFile("lines", []byte(formatNumberedLines(5)+padding))
	landHead(w)
	w.RunGit("push", "origin", "HEAD:refs/land/staging")
	f.appendFile(name, "lines", []byte(formatNumberedLines(5, 10)+padding))
	w.RunGit("fetch")
	w.RunGit("reset", "--hard", "origin/staging")
	w.CommitFile("lines", []byte(formatNumberedLines(5, 15)+padding))
	w.RunGit("pull", "--no-rebase", "--no-edit")
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.NoError(f.t, err)
}

func testLandingKeepsARevertInAFilePairedByBaseName(f *fixture, namespace string) {
	name := namespace + "/app"
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	w.CommitFile("lines", []byte(formatNumberedLines(5)))
	landHead(w)
	upstream := f.cloneRepository(name)
	upstream.CommitFile("lines", []byte(formatNumberedLines()))
	upstream.RunGit("rm", "lines")
	upstream.CommitFile("lib/lines", []byte(formatNumberedLines(15, 16)))
	upstream.CommitFile("lib/copy", []byte(formatNumberedLines(15)))
	upstream.RunGit("push")
	w.RunGit("pull", "--no-rebase", "--no-edit")
	require.Contains(f.t, w.RunGit("show", "HEAD:lib/lines"), "edited line 5")
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "reapplies")
}

func testLandingKeepsARevertInRenamedLargeTexts(f *fixture, namespace string) {
	name, newPaths := namespace+"/app", map[string]string{"dev": "validation", "train": "training"}
	formatText := func(path, firstLine string) []byte {
		text := []byte(firstLine + "\n")
		for len(text) <= 4<<20 {
			text = fmt.Appendf(text, "%d,%s\n", len(text), strings.Repeat(path, 100))
		}
		return text
	}
	f.createWithLines(name)
	w := f.cloneRepository(name)
	for path := range newPaths {
		w.CommitFile(path, formatText(path, path+" header"))
	}
	w.RunGit("push")
	f.appendFile(name, "other", []byte("other"))
	for path := range newPaths {
		w.CommitFile(path, formatText(path, path+" landed"))
	}
	landHead(w)
	upstream := f.cloneRepository(name)
	for path, newPath := range newPaths {
		upstream.RunGit("rm", path)
		upstream.CommitFile(newPath, append(formatText(path, path+" header"), "new row\n"...))
	}
	upstream.RunGit("push")
	w.RunGit("pull", "--no-rebase", "--no-edit")
	require.Contains(f.t, w.RunGit("grep", "landed"), "validation:dev landed")
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "reapplies")
}

func testLandingKeepsTheRevertOfAnEditedInsertion(f *fixture, namespace string) {
	name, lines := namespace+"/app", strings.SplitAfter(formatNumberedLines(), "\n")
	f.createWithLines(name)
	w := f.cloneRepository(name)
	f.appendFile(name, "other", []byte("other"))
	w.CommitFile("lines", []byte(strings.Join(lines[:5], "")+"inserted\n"+strings.Join(lines[5:], "")))
	landHead(w)
	f.appendFile(name, "lines", []byte(formatNumberedLines()))
	w.CommitFile("lines", []byte(strings.Join(lines[:5], "")+"inserted # comment\n"+strings.Join(lines[6:], "")))
	w.RunGit("pull", "--no-rebase", "--no-edit")
	_, err := w.TryGit("push", "origin", "HEAD:refs/land/main")
	require.ErrorContains(f.t, err, "reapplies")
}
