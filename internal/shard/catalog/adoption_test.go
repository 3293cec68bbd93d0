package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// The update names the current value, so ExpectedDefaultBranch does not detect it.
func TestCommit_neverReplacesAChosenDefaultBranch(t *testing.T) {
	for _, isChosen := range []bool{false, true} {
		c, _ := newCatalogWithRepository(t)
		applyCommand := func(command Command) error {
			command.Version = model.ClusterVersion5
			return c.Apply(c.GetAppliedIndex()+1, &command).Err
		}
		state := model.RepoState{ID: model.NewRepoID(1), DefaultBranch: "main", Adoptions: model.AdoptsBranch}
		require.NoError(t, applyCommand(Command{Create: &model.Repository{Name: "team/empty", State: state}}))
		commit := &Commit{Repo: state.ID, ExpectedDefaultBranch: "main", Effect: Effect{Change: model.Change{EffectID: 1, DefaultBranch: "master"}}}
		if isChosen {
			require.NoError(t, applyCommand(Command{Update: &Update{Repo: state.ID, Settings: model.RepoSettings{DefaultBranch: new("main")}}}))
			require.ErrorIs(t, applyCommand(Command{Commit: commit}), ErrStale)
		} else {
			require.NoError(t, applyCommand(Command{Commit: commit}))
			require.Equal(t, "master", c.GetRepository(state.ID).State.DefaultBranch)
		}
		require.Zero(t, c.GetRepository(state.ID).State.Adoptions)
	}
}
