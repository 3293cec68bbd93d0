package actor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

func newLayerOfSize(fileBytes int64, inlineBytes int) *layer.Layer {
	return layer.New(&layer.Contents{Packs: []*layer.Pack{{DataExtent: &model.Extent{Size: fileBytes}}, {Ordinal: 1, Data: make([]byte, inlineBytes)}}})
}

func TestPlanFlattening_boundsAChainAndCopiesNoSealedLayerWithinItsLimits(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ancestors []*layer.Layer
		for range 300 {
			keptCount, isDue := planFlattening(ancestors)
			require.Equal(t, isDue, keptCount < len(ancestors), "seed %d", seed)
			require.LessOrEqual(t, keptCount, maxSkippedAncestors+actorapi.MaxAncestors, "seed %d", seed)
			if !slices.ContainsFunc(ancestors, housekeeping.IsSealed) {
				require.Equal(t, len(ancestors) > actorapi.MaxAncestors, isDue, "seed %d", seed)
			}
			ownBytes := random.Int64N(100_000)
			if random.Uint64N(seed+1) == 0 {
				ownBytes = 600e6
			}
			for index, copied := range ancestors[keptCount:] {
				require.False(t, housekeeping.IsSealed(copied) && keptCount+index <= maxSkippedAncestors, "seed %d", seed)
				ownBytes += sumPackSizes(copied)
			}
			ancestors = append(ancestors[:keptCount], newLayerOfSize(ownBytes, 0))
		}
	}
}

func TestPlanFlattening_knownIssueCopiesLargeLayersBeyondItsLimits(t *testing.T) {
	appendLargeLayer := func(count, inlineBytes int) []*layer.Layer {
		return append(slices.Repeat([]*layer.Layer{newLayerOfSize(0, inlineBytes)}, count), newLayerOfSize(600e6, 0))
	}
	for _, ancestors := range [][]*layer.Layer{
		appendLargeLayer(maxSkippedAncestors+1, 0),
		appendLargeLayer(actorapi.MaxAncestors, maxSkippedAncestorBytes/8),
		slices.Repeat([]*layer.Layer{newLayerOfSize(30e6, 0)}, actorapi.MaxAncestors+1),
	} {
		_, isDue := planFlattening(ancestors)
		knownbug.ExpectFailure(t, "a fork waits for the flattening of its parent", func(t require.TestingT) { require.False(t, isDue) })
	}
}

func TestHost_Prepare_continuesAfterAFlatteningAboveTheGrowthLimit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	defaultGrowthBytes := maxInheritedGrowthBytes
	t.Cleanup(func() { maxInheritedGrowthBytes = defaultGrowthBytes })
	maxInheritedGrowthBytes = deltaBaseBytes
	parent := newTestNode(t).buildChainOfRefUpdates(4, 6000, longBranchPrefix)
	parent.pushDeltas("refs/heads/base")
	fork := parent.forkAt("main", "")
	tip, _ := fork.openView().Refs.Find(mainBranch)
	mutation := newMutation(nil, model.RefUpdate{Name: "refs/heads/topic", New: tip.ID})
	require.True(t, fork.prepare(mutation).Backlogged)
	stage := fork.newStageRequest()
	stage.MaxBytes = 10_000
	require.Contains(t, callHost(fork.node, (*Host).Compact, stage).FlatteningError, "quota exceeded")

	stage.KeepsLineage = true
	require.Empty(t, callHost(fork.node, (*Host).Compact, stage).FlatteningError)
	request := &actorapi.PrepareRequest{Repo: fork.state, Mutations: []actorapi.Mutation{mutation}, ClusterVersion: fork.node.clusterVersion, KeepsLineage: true}
	require.NotEmpty(t, callHost(fork.node, (*Host).Prepare, request).Effect)
}
