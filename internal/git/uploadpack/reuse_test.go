package uploadpack_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// newImportedServer returns a server with one pack, in which old versions are deltas on newer ones.
func newImportedServer(t *testing.T) *server {
	s := newServer(t)
	s.source.AddCommits(1, 600, 150)
	for range 15 { // Nine commits have no merge.
		s.source.AddCommits(9, 6, 150)
	}
	s.pushMain()
	return s
}

func (s *server) resolveHex(revision string) string { return s.source.ResolveID(revision).String() }

func (s *server) requireSizeNearGit(plan *model.Plan, revisions string) {
	expected := s.source.CreatePack(revisions, "--thin", "--delta-base-offset")
	require.Less(s.t, len(s.encodePack(plan)), len(expected)*5/4, revisions)
}

func TestServe_newDeltasKeepPacksNearTheSizeOfGits(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newImportedServer(t)
	for _, test := range []struct{ want, have int }{{0, 1}, {0, 10}, {0, 100}, {60, 70}} {
		want, have := s.resolveHex(fmt.Sprint("main~", test.want)), s.resolveHex(fmt.Sprint("main~", test.have))
		client := gittest.NewRepository(t, object.SHA1)
		s.fetchInto(client, "want "+have, "deepen 1")
		arguments := []string{"thin-pack", "ofs-delta", "want " + want, "have " + have, "shallow " + have}
		plan := s.fetchInto(client, arguments...)
		s.requireSizeNearGit(plan, want+" ^"+have)
		require.Equal(t, s.listExpectedObjects(fmt.Sprint(want, " -", test.have-test.want+1)), listStoredObjects(client))
		require.Equal(t, s.encodePack(plan), s.encodePack(s.fetchInto(client, arguments...)), "cached deltas give the same bytes")
	}
	boundary := s.resolveHex("main~109")
	plan := s.requireClone("main~60 -50", "ofs-delta", "want "+s.resolveHex("main~60"), "deepen 50")
	expected := s.source.RunGitWithInput([]byte("--shallow "+boundary+"\nmain~60\n"), "pack-objects", "--revs", "--stdout", "--delta-base-offset", "--no-reuse-delta")
	require.Less(t, len(s.encodePack(plan)), len(expected)*5/4)
}

func TestServe_deepeningSendsNoObjectThatTheClientHas(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newImportedServer(t)
	tip, boundary := s.resolveHex("main"), s.resolveHex("main~49")
	for _, addedCount := range []int{1, 5} {
		client := gittest.NewRepository(t, object.SHA1)
		s.fetchInto(client, "want "+tip, "deepen 50")
		previousCount := len(listStoredObjects(client))
		plan := s.fetchInto(client, "thin-pack", "ofs-delta", "want "+tip, "have "+tip, "shallow "+boundary, fmt.Sprint("deepen ", addedCount), "deepen-relative")
		expected := s.listExpectedObjects(fmt.Sprint("main -", 50+addedCount))
		require.Equal(t, expected, listStoredObjects(client))
		require.EqualValues(t, len(expected)-previousCount, plan.ObjectCount)
		s.requireSizeNearGit(plan, fmt.Sprintf("%s~1 ^%[1]s~%d", boundary, 1+addedCount))
	}
}

func TestServe_revertedChangeDoesNotResendTheClientsVersion(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 10, 10)
	previous := s.resolveHex("main")
	s.source.AddCommits(1, 10, 10)
	commitChanges(s.source, "M 040000 "+s.resolveHex(previous+":module0")+" module0")
	tip, client := s.pushMain(), gittest.NewRepository(t, object.SHA1)
	s.fetchInto(client, "want "+previous)
	previousCount := len(listStoredObjects(client))
	plan := s.fetchInto(client, "thin-pack", "ofs-delta", "want "+tip, "have "+previous)
	expected := s.listExpectedObjects("main")
	require.Equal(t, expected, listStoredObjects(client))
	require.EqualValues(t, len(expected)-previousCount, plan.ObjectCount)
}

func TestServe_filteredFetchIsThinOnlyWithOffsetDeltas(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newImportedServer(t)
	tip, previous := s.resolveHex("main"), s.resolveHex("main~3")
	for _, filter := range []string{"filter blob:none", "filter blob:limit=1000000"} {
		measurePack := func(capabilities ...string) int {
			client := gittest.NewRepository(t, object.SHA1) // It is no partial clone, so it cannot fetch a missing base.
			s.fetchInto(client, "want "+previous, filter)
			return len(s.encodePack(s.fetchInto(client, append(capabilities, "want "+tip, "have "+previous, filter)...)))
		}
		require.Less(t, measurePack("thin-pack", "ofs-delta"), measurePack("ofs-delta")*3/4, filter)
		require.Equal(t, measurePack(), measurePack("thin-pack"), filter)
	}
}

func TestDerivation_Build_neighborSavesReadsAndChangesNoByte(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newImportedServer(t)
	cloneFromColdCaches := func(revision string) (data []byte, readCount int) {
		clear(s.derived)
		s.clearObjectCache()
		return s.encodePack(s.requireClone(revision+" -1", "ofs-delta", "deepen 1", "want "+s.resolveHex(revision))), s.readCount
	}
	expected, expectedReadCount := cloneFromColdCaches("main~100")
	cloneFromColdCaches("main~98")
	for _, encoded := range s.derived {
		s.neighbors = []*uploadpack.DerivedPack{{}}
		_, err := s.neighbors[0].UnmarshalMsg(encoded)
		require.NoError(t, err)
	}
	actual, readCount := cloneFromColdCaches("main~100")
	require.Equal(t, expected, actual)
	require.Less(t, readCount, expectedReadCount/2)

	s.compactFrom(0) // The neighbor's positions no longer apply.
	cloneFromColdCaches("main~100")
}

func TestServe_clonesOfManyPushesAreMostlyDerived(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(1, 4000, 1000)
	pushCommits := func(pushCount, editCount int) (want string) {
		for range pushCount {
			s.source.AddCommits(1, editCount, 1000)
			want = "want " + s.pushMain()
		}
		return want
	}
	countDerivedPacks := func(revisions string, arguments ...string) int {
		clear(s.derived)
		s.requireClone(revisions, append(arguments, "ofs-delta")...)
		var derivedKey uploadpack.DerivedPackKey
		for key := range s.derived {
			_, err := derivedKey.UnmarshalMsg([]byte(key))
			require.NoError(t, err)
		}
		return derivedKey.PackCount
	}
	require.Equal(t, 1, countDerivedPacks("main -1", pushCommits(4, 100), "deepen 1"))
	require.Greater(t, countDerivedPacks("main -1", pushCommits(12, 100), "deepen 1"), 8, "small pushes add up")
	want := pushCommits(1, 250)
	require.Equal(t, 17, countDerivedPacks("main -1", want, "deepen 1"))
	require.Equal(t, 17, countDerivedPacks("main", want))
}

func TestServe_unshallowingClientsShareOneDerivation(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s := newImportedServer(t)
	boundary := s.resolveHex("main~5")
	for range 3 {
		client, tip := gittest.NewRepository(t, object.SHA1), s.resolveHex("main")
		s.fetchInto(client, "ofs-delta", "want "+boundary, "deepen 1")
		snapshotCount := len(listStoredObjects(client))
		plan := s.fetchInto(client, "thin-pack", "ofs-delta", "want "+tip, "have "+boundary, "shallow "+boundary, "deepen 2147483647")
		expected := s.listExpectedObjects("main")
		require.Equal(t, expected, listStoredObjects(client))
		require.EqualValues(t, len(expected)-snapshotCount, plan.ObjectCount)
		s.source.AddCommits(1, 3, 150)
		s.pushMain()
	}
	require.Len(t, s.derived, 2, "one for the clones and one for the fetches")
}

func TestServe_omitsPackEndsBeforeTheSameBytes(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	s.source.AddCommits(5, 10, 10)
	want, have := "want "+s.pushMain(), "have "+s.resolveHex("main~2")
	for _, request := range []uploadpack.Request{
		{Body: encodeFetch(want, "deepen 2", "done"), ProtocolV2: true},
		{Body: encodeFetch(want, have), ProtocolV2: true},
		{Body: encodeFetch(want, have, "wait-for-done"), ProtocolV2: true},
		{Body: encodeLines(want+" side-band-64k multi_ack_detailed no-done", "0000", have, "0000")},
		{Body: encodeLines(want+" side-band-64k", "deepen 1", "0000")},
		{Body: encodeLines(want, "0000", "done")},
	} {
		expected, err := s.serve(request.Body, request.ProtocolV2)
		require.NoError(t, err)
		request.OmitsPack = true
		actual, err := uploadpack.Serve(uploadpack.Repository{Store: s.store, Visibility: visibility.NewChecker(t.Context(), s.store), Refs: s.refs}, s, request)
		require.NoError(t, err)
		require.Nil(t, actual.Plan)
		require.Equal(t, expected.SideBand, actual.SideBand)
		require.Equal(t, string(expected.Prefix[:len(actual.Prefix)]), string(actual.Prefix))
		require.Regexp(t, `^(....\x02Enumerating.*\n)?$`, string(expected.Prefix[len(actual.Prefix):]))
	}
}
