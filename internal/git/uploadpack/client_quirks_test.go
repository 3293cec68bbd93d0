package uploadpack_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

func TestServe_sendsARevertToAClientThatOmitsItsShallowCommits(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	s, client := newServer(t), gittest.NewRepository(t, object.SHA1)
	s.source.AddCommits(3, 300, 300)
	cloned := s.pushMain()
	s.fetchInto(client, "want "+cloned, "deepen 1")
	commitChanges(s.source, "M 040000 "+s.resolveHex("main~:module0")+" module0")
	s.fetchInto(client, "want "+s.pushMain(), "have "+cloned)
	require.Subset(t, listStoredObjects(client), s.listExpectedObjects("--max-count=1 main"))
}

func TestServe_sendsNoDeltaWithoutInstructions(t *testing.T) {
	t.Parallel()
	s := newServer(t)
	var first gittest.PackBuilder
	parent, base := first.AddCommit([]byte("base")), gittest.NewBlob([]byte("base")).ID
	s.storePack(first.Encode())
	empty := gittest.NewBlob(nil).ID
	encodePush := func(delta ...byte) (object.ID, []byte) {
		var builder gittest.PackBuilder
		builder.AddRefDelta(base, delta)
		tree := builder.AddObject(object.TypeTree, slices.Concat([]byte("100644 file\x00"), empty.Bytes()))
		commit := builder.AddCommitOfTree(tree, parent)
		return commit, builder.Encode()
	}
	_, tooShort := encodePush(4, 0)
	_, _, err := ingest.IndexSmallPack(t.Context(), s.store, tooShort)
	require.ErrorIs(t, err, pack.ErrInvalid)

	commit, padded := encodePush(0x84, 0x80, 0, 0)
	s.storePack(padded)
	requireWholeObject := func(plan *model.Plan) {
		packs := gittest.PushPack(t, s.store, s.encodePack(plan)).ListPacks()
		index := packs[len(packs)-1].Index
		for position := range index.Len() {
			require.False(t, index.GetEntry(position).Kind.IsDelta())
		}
	}
	client, arguments := gittest.NewRepository(t, object.SHA1), []string{"thin-pack", "ofs-delta", "want " + commit.String(), "have " + parent.String()}
	requireWholeObject(s.fetchInto(client, "want "+commit.String()))
	requireWholeObject(s.fetchInto(client, arguments...))
	push := uploadpack.StoredPush{Commit: commit, Parent: parent, Pack: padded, Index: s.store.ListPacks()[1].Index.Encode()}
	_, isServed := uploadpack.ServeStoredPushes([]uploadpack.StoredPush{push}, object.SHA1, encodeFetch(arguments...), true)
	require.False(t, isServed)
}
