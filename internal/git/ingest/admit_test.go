package ingest_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

const (
	submoduleHeader  = "[submodule \"a\"]\n"
	unsafeSubmodule  = "url = -option\n"
	unsafeGitmodules = submoduleHeader + unsafeSubmodule
)

// admitPack requires that data is refused for check, and stores it as the refusal proposes.
func admitPack(t *testing.T, store *odb.Store, data []byte, check string) (*odb.Store, []object.ID) {
	t.Helper()
	requireRejection(t, store, data, check)
	refusal := ingest.IndexLargePack(t.Context(), store, bytes.NewReader(data), pack.Bytes(data), io.Discard)
	require.ErrorContains(t, refusal, check)
	admitted := parseAdmittedObjects(t, object.SHA1, refusal)
	_, _, err := ingest.IndexSmallPack(t.Context(), store, data, admitted[1:]...)
	require.ErrorContains(t, err, admitted[0].String())
	_, extended, err := ingest.IndexSmallPack(t.Context(), store, data, admitted...)
	require.NoError(t, err)
	return extended, admitted
}

func TestIndexPack_checksControlFilesOfAnyOrigin(t *testing.T) {
	prerequisite.SkipIfShort(t)
	var stored gittest.PackBuilder
	header := stored.AddObject(object.TypeBlob, []byte(submoduleHeader))
	renamed := stored.AddObject(object.TypeBlob, []byte("#\n"+unsafeGitmodules))
	parent := stored.AddObject(object.TypeCommit, encodeCommit(stored.AddObject(object.TypeTree, encodeTree(object.ModeFile, "other", renamed))))
	store := gittest.PushPack(t, newStore(t, object.SHA1), stored.Encode())

	addBlob := func(content string) func(*gittest.PackBuilder) object.ID {
		return func(b *gittest.PackBuilder) object.ID { return b.AddObject(object.TypeBlob, []byte(content)) }
	}
	for name, testCase := range map[string]struct {
		fileName, check string
		addBlob         func(*gittest.PackBuilder) object.ID
	}{
		"earlier push": {".gitmodules", "gitmodulesUrl", func(*gittest.PackBuilder) object.ID { return renamed }},
		"thin delta": {".gitmodules", "gitmodulesUrl", func(b *gittest.PackBuilder) object.ID {
			b.AddRefDelta(header, gittest.EncodeDelta(len(submoduleHeader), 1, unsafeSubmodule))
			return gittest.ComputeID(object.TypeBlob, []byte(unsafeGitmodules))
		}},
		"streamed blob":   {".gitmodules", "gitmodulesUrl", addBlob(strings.Repeat("\n", pack.MaxVisitedBlobBytes) + unsafeGitmodules)},
		"large modules":   {".gitmodules", "gitmodulesLarge", addBlob(strings.Repeat("\n", 8<<20+1))},
		"attribute line":  {".gitattributes", "gitattributesLineLength", addBlob(strings.Repeat("a", 2048))},
		"large attribute": {".gitattributes", "gitattributesLarge", addBlob(strings.Repeat("\n", 100<<20+1))},
	} {
		t.Run(name, func(t *testing.T) {
			var pushed gittest.PackBuilder
			blob := testCase.addBlob(&pushed)
			pushed.AddObject(object.TypeCommit, encodeCommit(pushed.AddObject(object.TypeTree, encodeTree(object.ModeFile, testCase.fileName, blob)), parent))
			_, admitted := admitPack(t, store, pushed.Encode(), testCase.check)
			require.Equal(t, []object.ID{blob}, admitted)
		})
	}
}

func TestIndexPack_listsEveryTreeOfADeltaChain(t *testing.T) {
	var pushed gittest.PackBuilder
	blob := pushed.AddObject(object.TypeBlob, nil)
	tree := encodeTree(object.ModeFile, ".git", blob)
	pushed.AddObject(object.TypeTree, tree)
	for number := range 5 {
		entry := encodeTree(object.ModeFile, fmt.Sprint("file", number), blob)
		pushed.AddOffsetDelta(gittest.EncodeDelta(len(tree), 1, string(entry)))
		tree = append(tree, entry...)
	}
	_, admitted := admitPack(t, newStore(t, object.SHA1), pushed.Encode(), "hasDotgit")
	require.Len(t, admitted, 6)
}

func TestIndexPack_boundsTheListOfViolations(t *testing.T) {
	var pushed gittest.PackBuilder
	blob := pushed.AddObject(object.TypeBlob, nil)
	for number := range 1001 {
		pushed.AddObject(object.TypeTree, encodeTree(object.ModeFile, fmt.Sprint("a/", number), blob))
	}
	store := newStore(t, object.SHA1)
	_, _, refusal := ingest.IndexSmallPack(t.Context(), store, pushed.Encode())
	require.ErrorContains(t, refusal, "Only 1000 objects are listed")
	_, _, refusal = ingest.IndexSmallPack(t.Context(), store, pushed.Encode(), parseAdmittedObjects(t, object.SHA1, refusal)...)
	require.Len(t, parseAdmittedObjects(t, object.SHA1, refusal), 1)
}

func TestIndexPack_acceptsAdmittedObjectsInLaterPushes(t *testing.T) {
	var first, second gittest.PackBuilder
	blob := first.AddObject(object.TypeBlob, []byte(unsafeGitmodules))
	modules := encodeTree(object.ModeFile, ".gitmodules", blob)
	duplicates := first.AddObject(object.TypeTree, append(modules, modules...))
	parent := first.AddObject(object.TypeCommit, encodeCommit(first.AddObject(object.TypeTree, encodeTree(object.ModeTree, "directory", duplicates))))
	store, admitted := admitPack(t, newStore(t, object.SHA1), first.Encode(), "")
	require.ElementsMatch(t, []object.ID{blob, duplicates}, admitted)

	gittest.PushPack(t, store, first.Encode())
	second.AddObject(object.TypeCommit, encodeCommit(second.AddObject(object.TypeTree, append(modules, encodeTree(object.ModeTree, "moved", duplicates)...)), parent))
	gittest.PushPack(t, store, second.Encode())
	// An object that a restricted fork hides is not admitted in that fork.
	requireRejection(t, store.WithVisibility(func(location odb.Location) bool { return location.Pack > 0 }), first.Encode(), "invalid pack")
}

func TestIndexPack_restoresOnlyAControlFileThatAnAncestorHasAdmitted(t *testing.T) {
	var stored gittest.PackBuilder
	modules := encodeTree(object.ModeFile, ".gitmodules", stored.AddObject(object.TypeBlob, []byte(unsafeGitmodules)))
	root := stored.AddCommit([]byte("root"))
	tip := stored.AddCommit([]byte("tip"), stored.AddCommit([]byte("deletion"), stored.AddCommitOfTree(stored.AddObject(object.TypeTree, modules), root)))
	store, _ := admitPack(t, newStore(t, object.SHA1), stored.Encode(), "gitmodulesUrl")
	encodeRestoration := func(parent object.ID) []byte {
		var pushed gittest.PackBuilder
		pushed.AddCommitOfTree(pushed.AddObject(object.TypeTree, slices.Concat(modules, encodeTree(object.ModeFile, "other", pushed.AddObject(object.TypeBlob, nil)))), parent)
		return pushed.Encode()
	}
	gittest.PushPack(t, store, encodeRestoration(tip))
	requireRejection(t, store, encodeRestoration(root), "gitmodulesUrl")
}

func TestIndexPack_neverAdmitsUnparsableObjects(t *testing.T) {
	blob := gittest.ComputeID(object.TypeBlob, nil)
	for reason, unparsable := range map[string]gittest.Object{
		"size is 63 bytes": {Type: object.TypeTag, Content: fmt.Appendf(nil, "object %s\ntype blob\ntag \n", blob)},
		"NUL byte":         {Type: object.TypeTag, Content: fmt.Appendf(nil, "object %s\ntype blob\ntag a\x00b\n", blob)},
		"empty name":       {Type: object.TypeTree, Content: encodeTree(object.ModeFile, "", blob)},
	} {
		var pushed gittest.PackBuilder
		pushed.AddObject(object.TypeBlob, nil)
		id := pushed.AddObject(unparsable.Type, unparsable.Content)
		_, _, err := ingest.IndexSmallPack(t.Context(), newStore(t, object.SHA1), pushed.Encode(), id)
		require.ErrorContains(t, err, reason)
	}
}

func TestIndexPack_restoresAnAdmittedControlFileAfterManyCommits(t *testing.T) {
	const laterCommitCount = 30_000
	var stored, pushed gittest.PackBuilder
	modules := encodeTree(object.ModeFile, ".gitmodules", stored.AddObject(object.TypeBlob, []byte(unsafeGitmodules)))
	tip := stored.AddCommitOfTree(stored.AddObject(object.TypeTree, modules))
	store, _ := admitPack(t, newStore(t, object.SHA1), stored.Encode(), "gitmodulesUrl")
	var later gittest.PackBuilder
	emptyTree := later.AddObject(object.TypeTree, nil)
	for range laterCommitCount {
		tip = later.AddUncompressedObject(object.TypeCommit, fmt.Appendf(nil,
			"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\nLater\n", emptyTree, tip, "Test <test@example.com> 1800000000 +0000"))
	}
	store = gittest.PushPack(t, store, later.Encode())
	pushed.AddCommitOfTree(pushed.AddObject(object.TypeTree, slices.Concat(modules, encodeTree(object.ModeFile, "other", pushed.AddObject(object.TypeBlob, nil)))), tip)
	_, _, err := ingest.IndexSmallPack(t.Context(), store, pushed.Encode())
	knownbug.ExpectFailure(t, "a push that restores an admitted file 30,000 commits after its deletion is refused", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "gitmodulesUrl")
}
