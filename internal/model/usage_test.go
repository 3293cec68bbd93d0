package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/support/knownbug"
)

func TestRepository_GetMaxUncreditedBytes_isZeroForAForkOfAnUnwrittenFork(t *testing.T) {
	baseline := LayerID{Repo: NewRepoID(1), Seq: 1}
	fork := Repository{
		ParentID: NewRepoID(1), SizeBytes: 100, InheritedBytes: 200,
		State: RepoState{Seq: 1, Lineage: Lineage{Ancestors: []LayerID{baseline}}, ForkPoint: new(object.ID)},
	}
	require.Zero(t, fork.GetMaxUncreditedBytes())

	fork.State.ForkPoint = nil
	knownbug.ExpectFailure(t, "a fork that an earlier release wrote without a fork point can spool a pack beyond its quota", func(t require.TestingT) {
		require.Zero(t, fork.GetMaxUncreditedBytes())
	})
}
