package uploadpack_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/prerequisite"
)

// newBranchedServer returns a server with unrelated branches of three commits. Each commit of a
// branch overwrites a few bytes of the file that getPath names.
func newBranchedServer(t *testing.T, branchCount int, getPath func(branch string) string) (s *server, branches []string) {
	s = newServer(t)
	var stream []byte
	for index := range branchCount {
		branch, content := fmt.Sprint("branch", index), make([]byte, 30_000)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
		for version := range 3 {
			content[version*1000]++
			stream = fmt.Appendf(stream, "commit refs/heads/%s\ncommitter Test <test@example.com> 1800000000 +0000\ndata 0\nM 100644 inline %s\ndata %d\n%s\n",
				branch, getPath(branch), len(content), content)
		}
		branches = append(branches, branch)
	}
	s.source.RunGitWithInput(stream, "fast-import", "--quiet")
	s.storePack(s.source.CreatePack(strings.Join(branches, " "), "--window=0"))
	return s, branches
}

func TestServe_shallowFetchComparesEachBranchWithItself(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, getPath := range map[string]func(string) string{"own paths": strings.Clone, "one path": func(string) string { return "file" }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, branches := newBranchedServer(t, 20, getPath)
			listLines := func(keyword, suffix string) (lines []string) {
				for id := range strings.FieldsSeq(s.source.RunGit(strings.Fields("rev-parse " + strings.Join(branches, suffix+" ") + suffix)...)) {
					lines = append(lines, keyword+" "+id)
				}
				return lines
			}
			for cloned, deepen := range map[string][]string{"~0": {"deepen 1", "deepen-relative"}, "~2": {"deepen 1"}} {
				client := gittest.NewRepository(t, object.SHA1)
				s.fetchInto(client, append(listLines("want", cloned), "deepen 1")...)
				arguments := append(append(listLines("want", ""), listLines("have", cloned)...), listLines("shallow", cloned)...)
				plan := s.fetchInto(client, append(append(arguments, deepen...), "thin-pack", "ofs-delta")...)
				require.Less(t, len(s.encodePack(plan)), 300*len(branches), "after a clone of %s", cloned)
			}
		})
	}
}

func TestServe_shallowFetchOfRewrittenBranchFindsItsFormerTip(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s, branches := newBranchedServer(t, 8, func(string) string { return "file" })
	client, arguments := gittest.NewRepository(t, object.SHA1), []string{"thin-pack", "ofs-delta", "deepen 1"}
	for _, branch := range branches {
		former, rewritten := s.resolveHex(branch), s.source.RunGit("commit-tree", "-m", "Rewritten", branch+"~1^{tree}")
		s.fetchInto(client, "want "+former, "deepen 1")
		s.storePack(s.source.CreatePack(rewritten))
		arguments = append(arguments, "want "+rewritten, "have "+former, "shallow "+former)
	}
	require.Less(t, len(s.encodePack(s.fetchInto(client, arguments...))), 300*len(branches))
}

func TestServe_recentBlobsOfRestrictedForkNeedNoWalkOfItsHistory(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 3000, 6000)
	s.source.AddCommits(300, 1, 6000)
	s.storePack(s.source.CreatePack("main", "--window=0"))
	s.restrictTo("main~50")
	s.store.GetRestriction().LoadReachable = func(context.Context, []object.ID) (func(odb.Location) bool, error) {
		return nil, errors.New("the reachable set was requested")
	}
	fetchChangedBlobs := func(older, newer int) (readCount int) {
		var wants []string
		for line := range strings.Lines(s.source.RunGit("diff-tree", "-r", fmt.Sprint("main~", older), fmt.Sprint("main~", newer))) {
			for _, id := range strings.Fields(line)[2:4] {
				if strings.Trim(id, "0") != "" {
					wants = append(wants, "want "+id)
				}
			}
		}
		s.clearObjectCache()
		require.EqualValues(t, len(wants), s.fetchInto(gittest.NewRepository(t, object.SHA1), wants...).ObjectCount)
		return s.readCount
	}
	require.Less(t, fetchChangedBlobs(53, 50), 100, "the fork point has over 400 trees")
	firstReadCount := fetchChangedBlobs(250, 230)
	require.Less(t, fetchChangedBlobs(250, 230), firstReadCount/5, "a later request reuses the search")
}

func TestServe_clonesAtOldCommitsShareOneWalkOfTheTrees(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(400, 2, 100)
	s.storePack(s.source.CreatePack("main", "--window=0"))
	s.requireClone("main~10", "want "+s.resolveHex("main~10"))
	s.requireClone("main~20 --filter=blob:limit=4600", "want "+s.resolveHex("main~20"), "filter blob:limit=4600")
	require.Len(t, s.changeTables, 1)
	s.clearObjectCache()
	s.requireClone("main~30 --filter=blob:none", "want "+s.resolveHex("main~30"), "filter blob:none")
	tree, _ := s.store.Find(s.source.ResolveID("main~30^{tree}"))
	_, wasRead := s.store.GetCache().Get(s.store.ListPacks()[0].Index.GetKey(), tree.Position)
	require.False(t, wasRead)
}

func TestServe_versionsThatAreWantedByIDAreDeltasOnEachOther(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	for range 9 {
		s.source.AddCommits(1, 1, 1)
		s.pushMain()
	}
	measurePack := func(revisions ...string) int {
		arguments := []string{"ofs-delta"}
		for _, revision := range revisions {
			arguments = append(arguments, "want "+s.resolveHex(revision+":module0/package0/file0.txt"))
		}
		return len(s.encodePack(s.fetchInto(gittest.NewRepository(t, object.SHA1), arguments...)))
	}
	require.Less(t, measurePack("main~1", "main~4"), measurePack("main~1")*5/4)
}

func TestServe_fetchOfShortBranchNeedsNoWalkOfLongOne(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	measureCosts := func(commitCount int) map[string]revwalk.Cost {
		s := newServer(t)
		s.source.RunGitWithInput([]byte(strings.Repeat("commit refs/heads/main\ncommitter Test <test@example.com> 1800000000 +0000\ndata 0\n", commitCount)), "fast-import", "--quiet")
		tip, old := s.pushMain(), s.resolveHex(fmt.Sprint("main~", commitCount-5))
		orphan := s.source.RunGit("commit-tree", "-m", "Orphan", "main^{tree}")
		backport := s.source.RunGit("commit-tree", "-m", "Backport", "-p", old, "main^{tree}")
		s.storePack(s.source.CreatePack(orphan + " " + backport + " ^main"))
		costs := map[string]revwalk.Cost{}
		for name, arguments := range map[string][]string{
			"orphan":   {"want " + orphan},
			"backport": {"want " + backport, "have " + old},
			"deepen":   {"want " + tip, "want " + old, "have " + old, "shallow " + tip, "shallow " + old, "deepen 1", "deepen-relative"},
		} {
			response, err := s.serve(encodeFetch(append(arguments, "have "+tip, "done")...), true)
			require.NoError(t, err)
			require.NotZero(t, response.Plan.ObjectCount)
			costs[name], s.checkedCost = s.checkedCost, 0
		}
		return costs
	}
	require.Equal(t, measureCosts(10), measureCosts(20_000))
}

func TestServe_oldTreeOfRestrictedForkPrefersSharedWalkToLongSearch(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(700, 4, 600)
	// The unique root keeps a repeated run from continuing the process's cached search.
	root := s.source.RunGit("commit-tree", "-m", t.TempDir(), "-p", "main", "main^{tree}")
	s.storePack(s.source.CreatePack(root, "--window=0"))
	s.restrictTo(root)
	restriction, want := s.store.GetRestriction(), "want "+s.resolveHex("main~699^{tree}")
	errLoaded := errors.New("the reachable set was requested")
	restriction.LoadReachable = func(context.Context, []object.ID) (func(odb.Location) bool, error) { return nil, errLoaded }
	restriction.HasSharedWalk = func(context.Context) bool {
		t.Error("HasSharedWalk was called for the tree of a near ancestor")
		return true
	}
	s.fetchInto(gittest.NewRepository(t, object.SHA1), "want "+s.resolveHex("main~3^{tree}"))

	restriction.HasSharedWalk = func(context.Context) bool { return true }
	_, err := s.serve(encodeFetch(want, "done"), true)
	require.ErrorIs(t, err, errLoaded)

	restriction.HasSharedWalk = func(context.Context) bool { return false }
	s.fetchInto(gittest.NewRepository(t, object.SHA1), want)
}
