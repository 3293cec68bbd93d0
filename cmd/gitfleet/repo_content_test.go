package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestFormatChangedFile_namesOtherPathOfRename(t *testing.T) {
	added := api.ChangedFile{Status: "added", Path: "new", RenamedFrom: "old", Additions: new(1), Deletions: new(0)}
	require.Equal(t, "1\t0\tadded\tnew\trenamed from old", formatChangedFile(added))
	deleted := api.ChangedFile{Status: "deleted", Path: "old", RenamedTo: "new"}
	require.Equal(t, "-\t-\tdeleted\told\trenamed to new", formatChangedFile(deleted))
}

func TestFormatChangedFile_replacesControlCharacters(t *testing.T) {
	file := api.ChangedFile{Status: "added", Path: "a\nb", RenamedFrom: "\x1bc"}
	require.Equal(t, "-\t-\tadded\ta\uFFFDb\trenamed from \uFFFDc", formatChangedFile(file))
}

func TestFileLists_replaceControlCharactersOfPaths(t *testing.T) {
	require.Equal(t, "a\uFFFDb", formatTreeEntry(api.TreeEntry{Name: "a\nb"}))
	require.Equal(t, "\uFFFDc:3:\tx", formatSearchMatch(api.SearchMatch{Path: "\x1bc", Line: 3, Text: "\tx"}))
}
