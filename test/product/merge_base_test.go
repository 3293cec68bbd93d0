package product

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

// importStream is the input of git fast-import.
type importStream struct {
	text        strings.Builder
	commitCount int
}

// addCommit sets the file "feature" on branch, and returns the mark of the commit.
func (s *importStream) addCommit(branch, content string, seconds int, parents ...int) int {
	s.commitCount++
	fmt.Fprintf(&s.text, "commit refs/heads/%s\nmark :%d\ncommitter A <a@example.com> %d +0000\ndata <<END\n%[2]d\nEND\n", branch, s.commitCount, 1700000000+seconds)
	for index, parent := range parents {
		fmt.Fprintf(&s.text, "%s :%d\n", []string{"from", "merge"}[min(index, 1)], parent)
	}
	fmt.Fprintf(&s.text, "M 100644 inline feature\ndata <<END\n%s\nEND\n\n", content)
	return s.commitCount
}

func (f *fixture) pushImportStream(name string, stream *importStream) *gittest.Repository {
	reference := gittest.NewRepository(f.t, object.SHA1)
	reference.RunGitWithInput([]byte(stream.text.String()), "fast-import", "--quiet", "--force")
	reference.RunGit("push", "--all", f.Nodes[0].GetRemote(f.Nodes[0].CreateRepository(name).Name))
	return reference
}

func TestMergeBases_withEqualCommitTimesAgreeWithGit(t *testing.T) {
	f := startFixture(t)
	t.Run("compare", func(t *testing.T) {
		const commitCount = 80
		random, stream := rand.New(rand.NewPCG(1, 2)), new(importStream)
		stream.addCommit("1", "root", 0)
		for mark := 2; mark <= commitCount; mark++ {
			first, second := max(1, mark-1-random.IntN(6)), max(1, mark-1-random.IntN(6))
			stream.addCommit(fmt.Sprint(mark), fmt.Sprint(mark), mark/20+random.IntN(8)/7, slices.Compact([]int{first, second})...)
		}
		reference := f.pushImportStream("bases/random", stream)
		for mark := 4; mark <= commitCount; mark++ {
			for _, pair := range [][2]string{{fmt.Sprint(mark), fmt.Sprint(mark - 1)}, {fmt.Sprint(mark - 2), fmt.Sprint(mark)}} {
				var comparison api.Comparison
				f.Nodes[0].Call(http.MethodGet, "/v1/repos/bases/random/compare?base="+pair[0]+"&head="+pair[1], nil, &comparison)
				require.EqualValues(t, reference.RunGit("merge-base", pair[0], pair[1]), comparison.MergeBase, pair)
			}
		}
	})
	// Two bases keep a change and two revert an equal one, so the tree depends on their order.
	t.Run("merge", func(t *testing.T) {
		const historyCount = 12
		stream := new(importStream)
		root := stream.addCommit("main", "off", 0)
		for index := range historyCount {
			target := fmt.Sprint("target-", index)
			kept, reverted := stream.addCommit(target, "on", 1, root), stream.addCommit(target, "on", 2, root)
			bases := []int{stream.addCommit(target, "on", 3, kept), stream.addCommit(target, "on", 3, kept), stream.addCommit(target, "off", 3, reverted), stream.addCommit(target, "off", 3, reverted)}
			stream.addCommit(target, "off", 4, bases...)
			stream.addCommit(fmt.Sprint("source-", index), "on", 4, bases...)
		}
		f.pushImportStream("bases/four", stream)
		for index := range historyCount {
			input := api.MergeRequest{Branch: fmt.Sprint("target-", index), SourceRef: fmt.Sprint("source-", index), Strategy: api.StrategyMerge}
			require.ErrorContains(t, f.Nodes[0].TryCall(http.MethodPost, "/v1/repos/bases/four/merges", input, nil), "depends on their order")
		}
	})
}

func TestCompare_knowsTheEmptyTree(t *testing.T) {
	f, stream := startFixture(t), new(importStream)
	stream.addCommit("main", "content", 0)
	reference, emptyTree := f.pushImportStream("team/app", stream), gittest.ComputeID(object.TypeTree, nil).String()
	for _, pair := range [][2]string{{emptyTree, "main"}, {"main", emptyTree}} {
		query := "?base=" + pair[0] + "&head=" + pair[1]
		require.Len(t, decodeJSON[api.Comparison](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/compare"+query, nil)).Files, 1)
		patch := f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/diff"+query, nil)
		require.Equal(t, reference.RunGit("diff", "--full-index", pair[0], pair[1]), strings.TrimSpace(string(patch)))
	}
}
