package uploadpack_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/support/prerequisite"
)

// commitChanges adds a commit with the given git fast-import file commands to main.
func commitChanges(repository *gittest.Repository, commands ...string) {
	stream := "commit refs/heads/main\ncommitter Test <test@example.com> 1800000000 +0000\ndata 0\nfrom refs/heads/main^0\n"
	repository.RunGitWithInput([]byte(stream+strings.Join(commands, "\n")+"\n"), "fast-import", "--quiet")
}

func TestServe_fullCloneStartsWithOneRange(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(60, 10, 300)
	previous := s.pushMain()
	s.source.AddCommits(1, 3, 300)
	tip := s.pushMain()
	s.clearObjectCache()
	segments := s.requireClone(previous, "ofs-delta", "want "+previous).Segments
	require.Len(t, segments, 1)
	require.Zero(t, s.readCount)
	require.Equal(t, segments[0], s.requireClone("main", "ofs-delta", "want "+tip).Segments[0])
	require.Len(t, s.derived, 1)
	require.Zero(t, s.readCount)
}

func TestServe_cloneOmitsTreeThatOnlyATagNames(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(3, 10, 300)
	s.source.RunGit("tag", "--message=Tree", "tree", "main^{tree}")
	s.storePack(s.source.CreatePack("main~1 tree"))
	s.requireClone("main~1", "want "+s.source.ResolveID("main~1").String())
}

func TestServe_cloneSelectsExactObjects(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(208, 20, 600)
	s.pushMain()
	s.source.AddCommits(3, 3, 600)
	want := "want " + s.pushMain()
	s.requireClone("main", want)
	s.requireClone("main~100", "ofs-delta", "want "+s.source.ResolveID("main~100").String())
	s.requireClone("main^{tree}", "ofs-delta", "want "+s.source.ResolveID("main^{tree}").String())
	for _, filter := range []string{"blob:none", "blob:limit=4600", "tree:0"} {
		s.requireClone("main --filter="+filter, "ofs-delta", want, "filter "+filter)
		s.requireClone("main -1 --filter="+filter, "ofs-delta", want, "filter "+filter, "deepen 1")
	}
	for depth := 1; depth <= 5; depth++ {
		s.requireClone(fmt.Sprint("main -", depth), "ofs-delta", want, fmt.Sprint("deepen ", depth))
	}
}

func TestServe_shallowClonesShareOneDerivationAfterPushes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, commitCount := range map[string]int{"stored ranges": 1, "spool": 60} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t)
			s.source.AddCommits(commitCount, 1800/commitCount, 900)
			s.requireClone("main -1", "ofs-delta", "deepen 1", "want "+s.pushMain())
			s.source.AddCommits(1, 1, 900)
			tip := s.pushMain()
			s.readCount = 0
			s.requireClone("main -1", "ofs-delta", "deepen 1", "want "+tip)
			require.Less(t, s.readCount, 10)

			s.source.AddCommits(1, 20, 900)
			commitChanges(s.source, "D module1", "R module2 renamed", "C module3 copied")
			s.requireClone("main -1", "ofs-delta", "deepen 1", "want "+s.pushMain())
			require.Len(t, s.derived, 1)
		})
	}
}

func TestServe_shallowCloneKeepsObjectThatAnotherPathNames(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(5, 200, 600)
	commitChanges(s.source, "C module0 copied")
	s.pushMain()
	commitChanges(s.source, "D module0/package1")
	s.requireClone("main -1", "ofs-delta", "deepen 1", "want "+s.pushMain())
}

func TestServe_incrementalFetchReadsNoPack(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(5, 100, 100)
	boundary := s.pushMain()
	client := gittest.NewRepository(t, object.SHA1)
	s.fetchInto(client, "want "+boundary, "deepen 1")
	var tip string
	for range 3 {
		s.source.AddCommits(1, 1, 100)
		tip = s.pushMain()
	}
	s.clearObjectCache()
	s.fetchInto(client, "thin-pack", "ofs-delta", "want "+tip, "have "+boundary, "shallow "+boundary)
	require.Zero(t, s.readCount)
	require.Equal(t, s.listExpectedObjects("main -4"), listStoredObjects(client))
}

func TestServe_packIsSelfContainedWithoutThinPack(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(5, 100, 100)
	previous := s.pushMain()
	s.source.AddCommits(1, 5, 100)
	s.requireClone("main ^"+previous, "ofs-delta", "want "+s.pushMain(), "have "+previous)
}

func TestServe_renamedDirectoryIsNotSentAgain(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 1000, 300)
	previous := s.pushMain()
	client := gittest.NewRepository(t, object.SHA1)
	s.fetchInto(client, "want "+previous)
	commitChanges(s.source, "R module0 first", "R module1 second")
	plan := s.fetchInto(client, "thin-pack", "want "+s.pushMain(), "have "+previous)
	require.EqualValues(t, 2, plan.ObjectCount)
}

// restrictTo hides the stored objects that revision does not reach, as a fork at a commit does.
func (s *server) restrictTo(revision string) {
	store := s.store
	root, err := store.Locate(s.source.ResolveID(revision))
	require.NoError(s.t, err)
	s.store = store.WithRestriction(&odb.Restriction{
		PackCount: len(store.ListPacks()), Root: store.GetID(root),
		LoadReachable: func(context.Context, []object.ID) (func(odb.Location) bool, error) {
			reachable, err := revwalk.NewWalker(store, s.CheckCost).SelectReachable(root, func(int) (io.ReadCloser, error) { return nil, nil })
			return reachable.Contains, err
		},
	})
	s.refs = refList{{Name: "refs/heads/main", ID: store.GetID(root)}}
	clear(s.derived)
}

func TestServe_objectPushedAgainIsSentOnceAfterSecondRestriction(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 1, 1)
	commitChanges(s.source, "M 100644 inline hidden\ndata 4\ntext")
	s.pushMain()
	s.source.RunGit("update-ref", "refs/heads/main", "main~1")
	s.restrictTo("main")
	// Release 0b2bdf3 flagged the next pack as a commit diff, because its lookups skipped the hidden copy.
	var err error
	s.store, err = visibility.NewChecker(t.Context(), s.store).HideObjects()
	require.NoError(t, err)
	commitChanges(s.source, "M 100644 inline first\ndata 4\ntext")
	s.pushMain()
	require.True(t, s.store.ListPacks()[1].Index.IsCommitDiff())
	commitChanges(s.source, "C first second")
	tip := s.pushMain()
	s.store = s.store.WithVisibility(nil)
	s.requireClone("main ^main~2", "want "+tip, "have "+s.source.ResolveID("main~2").String())
	s.restrictTo("main")
	s.requireClone("main ^main~2", "want "+tip, "have "+s.source.ResolveID("main~2").String())
}

func TestServe_hiddenObjectsAreNeitherSentNorDeltaBases(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(8, 50, 50)
	hiddenTip, root := s.pushMain(), s.source.ResolveID("main~4")
	s.restrictTo("main~4")

	s.requireClone("main~4", "thin-pack", "ofs-delta", "want "+root.String(), "have "+hiddenTip)
	response, err := s.serve(encodeFetch("want "+hiddenTip, "done"), true)
	require.NoError(t, err)
	require.Contains(t, string(response.Prefix), "ERR upload-pack: not our ref")

	// Visible objects are deltas on hidden ones, which now arrive as deltas on the visible ones.
	s.storePack(s.source.CreatePack("main ^main~4", "--thin", "--delta-base-offset"))
	s.requireClone("main", "ofs-delta", "want "+hiddenTip)
}

func TestServe_monitorErrorEndsTheRequest(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(100, 20, 600)
	s.costErr = errors.New("over budget")
	_, err := s.serve(encodeFetch("want "+s.pushMain(), "deepen 50", "done"), true)
	require.ErrorIs(t, err, s.costErr)
}

func BenchmarkServe(b *testing.B) {
	const pushCount, haveCount = 54, 16
	s := newServer(b)
	s.source.AddCommits(1, 15000, 5000)
	tips := []string{s.pushMain()}
	for range pushCount {
		s.source.AddCommits(1, 3, 5000)
		tips = append(tips, s.pushMain())
	}
	incremental := []string{"want " + tips[pushCount], "shallow " + tips[0]}
	for age := range haveCount {
		incremental = append(incremental, "have "+tips[pushCount-1-age])
	}
	for name, arguments := range map[string][]string{
		"incremental":      incremental,
		"incremental_cold": incremental,
		"depth1_untouched": {"want " + tips[0], "deepen 1", "done"},
		"depth1_1_push":    {"want " + tips[1], "deepen 1", "done"},
		"depth1_54_pushes": {"want " + tips[pushCount], "deepen 1", "done"},
		"full_54_pushes":   {"want " + tips[pushCount], "done"},
	} {
		body := encodeFetch(append(arguments, "thin-pack", "ofs-delta", "include-tag")...)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if name == "incremental_cold" {
					s.clearObjectCache()
				}
				if response, err := s.serve(body, true); response.Plan == nil {
					b.Fatalf("no plan: %v %s", err, response.Prefix)
				}
			}
		})
	}
}
