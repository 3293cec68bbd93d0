package uploadpack_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

// newPushedServer returns a server with a baseline and the returned pushes of one commit each.
func newPushedServer(t testing.TB) (s *server, pushes []uploadpack.StoredPush) {
	s = newServer(t)
	s.source.AddCommits(5, 100, 100)
	s.pushMain()
	for range 4 {
		parent := s.refs[0].ID
		s.source.AddCommits(1, 2, 100)
		s.pushMain()
		index := s.store.ListPacks()[len(pushes)+1].Index
		require.True(t, index.IsCommitDiff())
		pushes = append(pushes, uploadpack.StoredPush{Commit: s.refs[0].ID, Parent: parent, Pack: s.extents[len(s.extents)-1].Bytes(), Index: index.Encode()})
	}
	return s, pushes
}

// drawFetchRequest returns a fetch among the commits of pushes. Most have Git's usual capabilities.
func drawFetchRequest(t *rapid.T, pushes []uploadpack.StoredPush) (body []byte, protocolV2 bool) {
	drawLines := func(percent int, candidates ...string) []string {
		return slices.DeleteFunc(candidates, func(line string) bool { return rapid.Uint64().Draw(t, line)*37%100 >= uint64(percent) })
	}
	drawCommit := func() string { return rapid.SampledFrom(pushes).Draw(t, "push").Commit.String() }
	want, capabilities := "want "+drawCommit(), drawLines(90, "thin-pack", "ofs-delta", "include-tag", "no-progress")
	var limits, haves []string
	if rapid.Bool().Draw(t, "has limit") {
		limits = []string{rapid.SampledFrom([]string{"want " + drawCommit(), "shallow " + drawCommit(), "deepen 1", "filter blob:none"}).Draw(t, "limit")}
	}
	for _, push := range slices.Backward(pushes[:rapid.IntRange(0, len(pushes)).Draw(t, "have count")]) {
		haves = append(haves, "have "+push.Parent.String())
	}
	if rapid.Bool().Draw(t, "v2") {
		return encodeLines(slices.Concat([]string{"command=fetch", "0001", want}, capabilities, limits, haves, drawLines(40, "wait-for-done", "done"), []string{"0000"})...), true
	}
	want += " " + strings.Join(append(capabilities, drawLines(80, "multi_ack_detailed", "no-done", "side-band-64k")...), " ")
	end := rapid.SampledFrom([]string{"0000", "done"}).Draw(t, "end")
	return encodeLines(slices.Concat([]string{want}, limits, []string{"0000"}, haves, []string{end})...), false
}

func (s *server) requireEqualPacks(t require.TestingT, expected, actual *model.Plan) {
	require.NotNil(t, expected)
	require.Equal(t, s.encodePack(expected), s.encodePack(actual))
}

func TestServeStoredPushes_equalsServe(t *testing.T) {
	s, pushes := newPushedServer(t)
	propertytest.Check(t, func(t *rapid.T) {
		body, protocolV2 := drawFetchRequest(t, pushes)
		actual, isServed := uploadpack.ServeStoredPushes(pushes, object.SHA1, body, protocolV2)
		if !isServed {
			return
		}
		expected, err := s.serve(body, protocolV2)
		require.NoError(t, err)
		require.Equal(t, string(expected.Prefix), string(actual.Prefix))
		require.Equal(t, expected.SideBand, actual.SideBand)
		s.requireEqualPacks(t, expected.Plan, actual.Plan)
	})
}

func TestServeStoredPushes_needsAnUnbrokenChain(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s, pushes := newPushedServer(t)
	body := encodeFetch("thin-pack", "ofs-delta", "want "+pushes[2].Commit.String(), "have "+pushes[0].Parent.String())
	actual, isServed := uploadpack.ServeStoredPushes(pushes, object.SHA1, body, true)
	require.True(t, isServed)
	expected, err := s.serve(body, true)
	require.NoError(t, err)
	s.requireEqualPacks(t, expected.Plan, actual.Plan)

	client := gittest.NewRepository(t, object.SHA1)
	s.fetchInto(client, "want "+pushes[0].Parent.String())
	requireStructure(t, client, s.encodePack(actual.Plan), []string{"thin-pack", "ofs-delta"})

	for missing := range 3 {
		_, isServed = uploadpack.ServeStoredPushes(slices.Delete(slices.Clone(pushes), missing, missing+1), object.SHA1, body, true)
		require.False(t, isServed, "push %d is missing", missing)
	}
}

func TestServeStoredPushes_convertsRefDeltasWithinOnePush(t *testing.T) {
	t.Parallel()
	s, client := newServer(t), gittest.NewRepository(t, object.SHA1)
	s.source.AddCommits(1, 1, 1)
	s.fetchInto(client, "want "+s.pushMain())
	content := s.source.RunGit("show", "main:module0/package0/file0.txt")
	addFile := func(name string) string {
		return fmt.Sprintf("M 100644 inline %s\ndata %d\n%[1]s%[3]s", name, len(name+content), content)
	}
	commitChanges(s.source, addFile("first"), addFile("second"))
	s.storePack(s.reverseEntries(s.source.CreatePack("main ^main~1")))
	push := uploadpack.StoredPush{
		Commit: s.source.ResolveID("main"), Parent: s.refs[0].ID, Pack: s.extents[len(s.extents)-1].Bytes(), Index: s.store.ListPacks()[1].Index.Encode(),
	}
	arguments := []string{"thin-pack", "ofs-delta", "want " + push.Commit.String(), "have " + push.Parent.String()}
	response, isServed := uploadpack.ServeStoredPushes([]uploadpack.StoredPush{push}, object.SHA1, encodeFetch(arguments...), true)
	require.True(t, isServed)
	data := s.encodePack(response.Plan)
	requireStructure(t, client, data, arguments)
	require.Less(t, len(data), len(push.Pack), "an offset is shorter than an id")
}

// The node calls ServeStoredPushes outside a worker's memory limit.
func TestServeStoredPushes_inflatesNoObject(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s, pushes := newPushedServer(t)
	var erased []uploadpack.StoredPush
	for number, push := range pushes {
		push.Pack = slices.Clone(push.Pack)
		index := s.store.ListPacks()[number+1].Index
		for position := range index.Len() {
			entry := index.GetEntry(position)
			clear(push.Pack[entry.Offset+int64(entry.HeaderLength) : entry.Offset+entry.Length])
		}
		erased = append(erased, push)
	}
	for _, newest := range pushes {
		body := encodeFetch("thin-pack", "ofs-delta", "want "+newest.Commit.String(), "have "+pushes[0].Parent.String())
		expected, _ := uploadpack.ServeStoredPushes(pushes, object.SHA1, body, true)
		actual, isServed := uploadpack.ServeStoredPushes(erased, object.SHA1, body, true)
		require.True(t, isServed)
		require.Len(t, s.encodePack(actual.Plan), len(s.encodePack(expected.Plan)))
	}
}

func FuzzServeStoredPushes(f *testing.F) {
	_, pushes := newPushedServer(f)
	want, have := "want "+pushes[2].Commit.String(), "have "+pushes[0].Commit.String()
	f.Add(encodeFetch("thin-pack", "ofs-delta", want, have), true)
	f.Add(encodeLines(want+" thin-pack ofs-delta multi_ack_detailed no-done", "deepen 0", "0000", have, "0000"), false)
	f.Fuzz(func(t *testing.T, body []byte, protocolV2 bool) {
		response, isServed := uploadpack.ServeStoredPushes(pushes, object.SHA1, body, protocolV2)
		require.Equal(t, isServed, response.Plan != nil)
	})
}
