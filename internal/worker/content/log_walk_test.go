package content

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

// history builds commits with the empty tree.
type history struct {
	builder gittest.PackBuilder
	commits []object.ID
}

// addCommit takes the indexes of the parents in commits.
func (h *history) addCommit(time int, parents ...int) {
	content := fmt.Appendf(nil, "tree %s\n", gittest.ComputeID(object.TypeTree, nil))
	for _, parent := range parents {
		content = fmt.Appendf(content, "parent %s\n", h.commits[parent])
	}
	signature := fmt.Sprintf("Test <test@example.com> %d +0000", time)
	content = fmt.Appendf(content, "author %s\ncommitter %s\n\nCommit %d\n", signature, signature, len(h.commits))
	h.commits = append(h.commits, h.builder.AddObject(object.TypeCommit, content))
}

// openStore returns the commits, and the cursor of the first page of the last one's log.
func (h *history) openStore(t *testing.T) (*odb.Store, cursor) {
	h.builder.AddObject(object.TypeTree, nil)
	store, data := odb.NewStore(object.SHA1, odb.NewCache(16<<20, ""), nil), h.builder.Encode()
	index, _, err := ingest.IndexSmallPack(t.Context(), store, data)
	require.NoError(t, err)
	return store.WithPack(gittest.OpenPack(t, index, data)), cursor{Queue: h.commits[len(h.commits)-1].Bytes()}
}

// listPages returns the commits of all pages, and the number that were walked again.
func listPages(t require.TestingT, template logWalk, position cursor, limit int) (commits []odb.Location, skippedCount int) {
	template.walker = revwalk.NewWalker(template.store, func(revwalk.Cost) error { return nil })
	for len(position.Queue) > 0 {
		walk := template
		require.NoError(t, walk.restoreState(position))
		skippedCount += position.Skip
		for count := 0; count < limit && len(walk.queue) > 0; count++ {
			commit, err := walk.popCommit()
			require.NoError(t, err)
			commits = append(commits, commit)
		}
		var err error
		position, err = walk.saveState()
		require.NoError(t, err)
		require.Less(t, len(position.encode()), 4096)
	}
	return commits, skippedCount
}

func TestLogWalk_pagesEqualOneWalkWithAnyCommitTimes(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		var h history
		h.addCommit(rapid.IntRange(0, 9).Draw(property, "time"))
		for index := range rapid.IntRange(1, 60).Draw(property, "commitCount") {
			parents := rapid.SliceOfNDistinct(rapid.IntRange(max(index-6, 0), index), 1, 3, rapid.ID).Draw(property, "parents")
			h.addCommit(rapid.IntRange(0, 9).Draw(property, "time"), parents...)
		}
		store, start := h.openStore(t)
		walk := logWalk{store: store, visibility: visibility.NewChecker(t.Context(), store), firstParent: rapid.Bool().Draw(property, "firstParent")}
		expected, _ := listPages(property, walk, start, len(h.commits))
		paged, skippedCount := listPages(property, walk, start, rapid.IntRange(1, 5).Draw(property, "limit"))
		require.Equal(property, expected, paged)
		require.Zero(property, skippedCount)
	})
}

func TestLogWalk_skipsOnlyWhileStateExceedsCursor(t *testing.T) {
	const trunkLength, branchCount = 2000, 150
	var h history
	h.addCommit(0)
	for index := range trunkLength {
		h.addCommit(0, index)
	}
	var branches []int
	for index := range branchCount {
		branches = append(branches, len(h.commits))
		h.addCommit(index, trunkLength)
	}
	h.addCommit(branchCount, branches...)
	store, start := h.openStore(t)
	expected, _ := listPages(t, logWalk{store: store, visibility: visibility.NewChecker(t.Context(), store)}, start, len(h.commits))
	paged, skippedCount := listPages(t, logWalk{store: store, visibility: visibility.NewChecker(t.Context(), store)}, start, 10)
	require.Len(t, expected, len(h.commits))
	require.Equal(t, expected, paged)
	require.Equal(t, 10+20+30+40, skippedCount)
}

func TestLogWalk_rejectsCursorWithoutCommits(t *testing.T) {
	var h history
	h.addCommit(0)
	store, start := h.openStore(t)
	treeID := gittest.ComputeID(object.TypeTree, nil)
	for expectedCode, position := range map[status.Code]cursor{
		status.Invalid:  {Queue: start.Queue[1:]},
		status.NotFound: {Queue: start.Queue, Listed: treeID.Bytes()},
	} {
		require.Equal(t, expectedCode, status.GetCode((&logWalk{store: store, visibility: visibility.NewChecker(t.Context(), store)}).restoreState(position)))
	}
}
