package object

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/prerequisite"
)

var (
	firstID  = NewID(bytes.Repeat([]byte{0x11}, 20))
	secondID = NewID(bytes.Repeat([]byte{0x22}, 20))

	sampleCommit = "tree " + firstID.String() + "\nparent " + secondID.String() + "\nparent " + firstID.String() +
		"\nauthor Ada Lovelace <ada@example.com> 100 +0130\ncommitter <>200 +051800\ngpgsig first\n \n parent x\n\nSubject\n"
	sampleTag = "object " + firstID.String() + "\ntype commit\ntag v0.99\n\nNo tagger\n"
)

func TestComputeID_matchesGit(t *testing.T) {
	for format, expected := range map[Format]string{
		SHA1:   "4b825dc642cb6eb9a060e54bf8d69288fbee4904",
		SHA256: "6ef19b41225c5369f1c104d45d8d85efa9b057b53b14b4b9b939dd74decc5321",
	} {
		id, err := format.ComputeID(TypeTree, nil)
		require.NoError(t, err)
		require.Equal(t, expected, id.String())
	}
}

// No colliding pair of Git objects is known, so the test hashes the published
// collisions, which the sha1cd module ships, without an object header.
func TestHasher_Finish_detectsCollisions(t *testing.T) {
	directory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/pjbgf/sha1cd").Output()
	require.NoError(t, err)
	for _, name := range []string{"shattered-1.pdf", "sha-mbles-1.bin"} {
		content, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(directory)), "test/testdata/files", name))
		require.NoError(t, err)
		hasher := SHA1.NewHasher(TypeBlob, 0)
		hasher.digest.Reset()
		_, _ = hasher.Write(content)
		_, err = hasher.Finish()
		require.ErrorIs(t, err, ErrCollision)
	}
}

func TestParseCommit_acceptsIrregularHeadersWithoutAllocating(t *testing.T) {
	content := []byte(sampleCommit)
	commit, err := SHA1.ParseCommit(content)
	require.NoError(t, err)
	require.Equal(t, 2, commit.CountParents())
	require.Equal(t, []ID{firstID, secondID, firstID}, []ID{commit.Tree, commit.GetParent(0), commit.GetParent(1)})
	require.Equal(t, "Ada Lovelace", string(commit.Author.GetName()))
	require.Equal(t, "ada@example.com", string(commit.Author.GetEmail()))
	require.Equal(t, "+0130", string(commit.Author.GetZone()))
	require.EqualValues(t, 200, commit.Committer.GetTime())
	require.Equal(t, "Subject\n", string(commit.Message))
	require.Zero(t, testing.AllocsPerRun(10, func() { commit, err = SHA1.ParseCommit(content) }))
}

func TestParseCommit_rejectsMalformedHeaders(t *testing.T) {
	for original, replacement := range map[string]string{
		"tree ": "tre ", "parent 22": "parent 2", "author ": "writer ", "committer ": "writer ", "gpgsig": "gpg\x00",
		secondID.String(): strings.Repeat("0", 40),
	} {
		_, err := SHA1.ParseCommit([]byte(strings.Replace(sampleCommit, original, replacement, 1)))
		require.Error(t, err, "%q replaced by %q", original, replacement)
	}
}

func TestParseTag_acceptsMissingTagger(t *testing.T) {
	tag, err := SHA1.ParseTag([]byte(sampleTag))
	require.NoError(t, err)
	require.Equal(t, Tag{Target: firstID, TargetType: TypeCommit, Name: []byte("v0.99"), Message: []byte("No tagger\n")}, tag)
	_, err = SHA1.ParseTag([]byte(strings.Replace(sampleTag, "commit", "branch", 1)))
	require.ErrorContains(t, err, "unknown")
}

func listNewEntries(tree, base []byte) (entries []string, err error) {
	validator := SHA1.ValidateTree(tree, base)
	for validator.Next() {
		entries = append(entries, string(validator.Entry.Raw))
	}
	if validator.Violation != nil {
		return entries, validator.Violation
	}
	return entries, validator.Err()
}

func TestValidateTree_checksNamesAndModes(t *testing.T) {
	validateEntry := func(modeAndName string) error {
		_, err := listNewEntries(append([]byte(modeAndName+"\x00"), firstID.Bytes()...), nil)
		return err
	}
	for _, name := range []string{"", ".", "..", "a/b", ".git", ".GiT", "GIT~1", ".git. ", ".git::$INDEX_ALLOCATION", `a\.git`, ".g\u200cit"} {
		require.Error(t, validateEntry("100644 "+name), name)
	}
	for _, entry := range []string{"120000 .gitModules", "100648 a", " a", "100644"} {
		require.Error(t, validateEntry(entry), entry)
	}
	for _, entry := range []string{"040000 a", "100664 a", "100644 .gitmodules", "40000 .github", "100644 ...", `100644 a\b`} {
		require.NoError(t, validateEntry(entry), entry)
	}
}

// drawEntries draws names from an alphabet in which the tree suffix "/" changes the order.
func drawEntries(t *rapid.T) []TreeEntry {
	entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) TreeEntry {
		mode := rapid.SampledFrom([]Mode{ModeFile, ModeTree}).Draw(t, "mode")
		name := rapid.StringMatching(`a[-.0]{0,2}`).Draw(t, "name")
		iterator := SHA1.IterateTree(AppendTreeEntry(nil, mode, []byte(name), rapid.SampledFrom([]ID{firstID, secondID}).Draw(t, "id")))
		require.True(t, iterator.Next())
		return iterator.Entry
	}), 0, 7).Draw(t, "entries")
	if rapid.IntRange(0, 9).Draw(t, "order") < 9 {
		slices.SortFunc(entries, compareByPath)
	}
	return entries
}

func compareByPath(left, right TreeEntry) int {
	suffixes := map[Mode]string{ModeTree: "/"}
	return strings.Compare(string(left.Name)+suffixes[left.Mode], string(right.Name)+suffixes[right.Mode])
}

func encodeEntries(entries []TreeEntry) (encoded []string, isValid bool) {
	names := map[string]bool{}
	for _, entry := range entries {
		names[string(entry.Name)] = true
		encoded = append(encoded, string(entry.Raw))
	}
	return encoded, len(names) == len(entries) && slices.IsSortedFunc(entries, compareByPath)
}

func TestValidateTree_matchesSetDifference(t *testing.T) {
	prerequisite.SkipIfShort(t)
	property := rapid.Custom(func(t *rapid.T) bool {
		entries, isValid := encodeEntries(drawEntries(t))
		base, isBaseValid := encodeEntries(drawEntries(t))
		if !isBaseValid {
			base = nil
		}
		actual, err := listNewEntries([]byte(strings.Join(entries, "")), []byte(strings.Join(base, "")))
		expected := slices.DeleteFunc(entries, func(entry string) bool { return slices.Contains(base, entry) })
		return isValid == (err == nil) && (!isValid || slices.Equal(expected, actual))
	})
	for seed := range 20_000 {
		require.True(t, property.Example(seed), "seed %d", seed)
	}
}

func FuzzParseObject(f *testing.F) {
	tree := AppendTreeEntry(AppendTreeEntry(nil, ModeFile, []byte("a.c"), firstID), ModeTree, []byte("a"), secondID)
	for _, content := range []string{sampleCommit, sampleTag, string(tree)} {
		f.Add([]byte(content), tree)
	}
	f.Fuzz(func(t *testing.T, content, base []byte) {
		if commit, err := SHA1.ParseCommit(content); err == nil {
			require.GreaterOrEqual(t, commit.Committer.GetTime(), int64(0))
			for index := range commit.CountParents() {
				require.False(t, commit.GetParent(index).IsZero())
			}
		}
		if tag, err := SHA1.ParseTag(content); err == nil {
			require.False(t, tag.Target.IsZero())
		}
		entries, err := listNewEntries(content, nil)
		newEntries, errWithBase := listNewEntries(content, base)
		if _, baseErr := listNewEntries(base, nil); baseErr == nil {
			require.Equal(t, err == nil, errWithBase == nil)
		}
		if err == nil {
			require.Equal(t, string(content), strings.Join(entries, ""))
			require.Subset(t, entries, newEntries)
		}
	})
}
