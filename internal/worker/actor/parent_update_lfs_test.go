package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_Prepare_refusesLayersOfTheParentThatLackAVisibleLFSObject(t *testing.T) {
	parent := newTestNode(t).createRepository()
	parent.state.LFSMode = model.LFSOptional
	pointerPush := newBranchPush("main", encodeLFSPointer(0))
	parent.push(newLFSWrite(0, true, 100), newLFSWrite(1, true, 100), pointerPush)
	fork := parent.forkAt(mainBranch, "")
	pruneParent := func() {
		parent.push(parent.stageCollection(actorapi.CollectionRequest{IsImmediate: true, Time: 200_000}))
	}

	earlierFork := parent.forkAt(mainBranch, "")
	pruneParent()
	require.False(t, parent.hasLFSObject(1))
	require.Empty(t, earlierFork.landNewParentCommit(parent), "the parent lacks only a hidden object")
	require.True(t, earlierFork.hasLFSObject(0))

	replaceHistory := func(push actorapi.Mutation) {
		push.Updates[0].Old = collectRefs(parent.openView())[mainBranch]
		parent.pushAccepted(push)
	}
	replaceHistory(newBranchPush("main", nil))
	pruneParent()
	replaceHistory(pointerPush)
	require.False(t, parent.hasLFSObject(0))
	require.Equal(t, []string{protocol.CannotShareReason}, fork.landNewParentCommit(parent))
	require.True(t, fork.hasLFSObject(0))
}

func TestHost_Prepare_updateFromTheParentCountsAsTheFirstLFSUpload(t *testing.T) {
	const storedIndex, absentIndex = 0, 1
	for _, test := range []struct {
		pointerIndexes []int
		expected       bool
	}{{nil, false}, {[]int{storedIndex}, true}, {[]int{absentIndex}, false}, {[]int{storedIndex, absentIndex}, false}} {
		t.Run(fmt.Sprint(test.pointerIndexes), func(t *testing.T) {
			parent := newTestNode(t).createRepository()
			tip := parent.pushCommit(mainBranch)
			fork := parent.fork()
			parent.state.LFSMode = model.LFSOptional
			parent.push(newLFSWrite(storedIndex, true, 100))
			for _, index := range test.pointerIndexes {
				var builder gittest.PackBuilder
				commit := builder.AddCommit(encodeLFSPointer(index), tip)
				parent.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, Old: tip, New: commit}))
				tip = commit
			}
			require.Empty(t, fork.landNewParentCommit(parent))
			require.Equal(t, test.expected, fork.state.LFSMode == model.LFSRequired)
		})
	}
}
