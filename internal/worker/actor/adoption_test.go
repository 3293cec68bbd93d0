package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_Prepare_adoptsTheSettingsOfTheFirstAcceptedPush(t *testing.T) {
	node := newTestNode(t)
	var pushes [2]actorapi.Mutation
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		source := gittest.NewRepository(t, format)
		source.AddCommits(1, 1, 1)
		pack := source.RunGitWithInput([]byte("main\n"), "pack-objects", "--revs", "--stdout")
		pushes[format] = newMutation(pack, model.RefUpdate{Name: "refs/heads/" + format.String(), New: source.ResolveID("main")})
	}
	for format, winner := range pushes {
		loser, update := pushes[1-format], winner.Updates[0]
		deletion := newMutation(nil, model.RefUpdate{Name: update.Name, Old: update.New})
		for _, isLarge := range []bool{false, true} {
			r := node.createRepository()
			r.state.Adoptions = model.AdoptsBranch | model.AdoptsFormat
			lateLoser := loser
			if isLarge {
				r.state.Format = object.Format(1 - format)
				lateLoser = actorapi.Mutation{PendingPack: r.ingest(loser.Pack).PendingPack, Updates: loser.Updates}
				r.state.Format = object.SHA1
			}
			r.prepare(lateLoser) // It never commits.
			results := r.push(newMutation(loser.Pack[:20], loser.Updates...), winner, lateLoser, deletion).Results
			require.NotEmpty(t, results[0].UnpackError)
			require.Zero(t, results[1])
			require.Equal(t, []string{reasonObjectFormat}, results[2].Rejections)
			require.Equal(t, []string{reasonDefaultBranch}, results[3].Rejections)
			require.Equal(t, []any{object.Format(format), object.Format(format).String(), model.Adoptions(0)}, []any{r.state.Format, r.state.DefaultBranch, r.state.Adoptions})
			require.True(t, hasObject(r.openView(), update.New))
			r.checkpoint()
			node.restartHosts()
			require.True(t, hasObject(r.openView(), update.New))
		}
	}
}
