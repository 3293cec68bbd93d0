package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestApply_checksConditionsThatChangedAfterTheProposal(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applyCommand := func(command Command) error {
		command.Version = model.ClusterVersion4
		return c.Apply(c.GetAppliedIndex()+1, &command).Err
	}
	tokens, state := []model.TokenID{model.NewTokenID(1)}, c.GetRepository(id).State
	commit := &Commit{Repo: id, ExpectedSeq: state.Seq, ExpectedDefaultBranch: state.DefaultBranch, ExpectedMaxBytes: new(int64(0))}
	require.NoError(t, applyCommand(Command{Revoke: &Revocation{Token: tokens[0], ExpiresAt: 1}}))
	require.ErrorIs(t, applyCommand(Command{Commit: commit, Tokens: tokens}), ErrStale)
	require.Equal(t, status.Unauthenticated, status.GetCode(applyCommand(Command{Delete: &id, Tokens: tokens})))

	require.NoError(t, c.CheckCommit(commit))
	require.NoError(t, applyCommand(Command{Update: &Update{Repo: id, Settings: model.RepoSettings{MaxBytes: new(int64(1))}}}))
	require.ErrorIs(t, applyCommand(Command{Commit: commit}), ErrStale)

	require.NoError(t, applyCommand(Command{Update: &Update{Repo: id, Settings: model.RepoSettings{ReadOnly: new(true)}}}))
	require.Equal(t, status.Forbidden, status.GetCode(applyCommand(Command{Delete: &id, SkipsProtected: true})))
	require.NoError(t, applyCommand(Command{Delete: &id}))
}
