package actor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

func TestHost_Compact_knownIssueCannotPruneADeltaBaseNearTheQuota(t *testing.T) {
	const baseBranch = "refs/heads/base"
	content := make([]byte, deltaBaseBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var inherited, own gittest.PackBuilder
	base := inherited.AddCommit(content)
	own.AddRefDelta(gittest.ComputeID(object.TypeBlob, content), gittest.EncodeDelta(len(content), 1, "x"))
	blob := gittest.ComputeID(object.TypeBlob, append(content, 'x'))
	tip := own.AddCommitOfTree(own.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), object.ID{})
	parent := newTestNode(t).createRepository()
	parent.pushLarge(inherited.Encode(), model.RefUpdate{Name: baseBranch, New: base})
	fork := parent.fork()
	fork.pushAccepted(newMutation(own.Encode(), model.RefUpdate{Name: mainBranch, New: tip}, model.RefUpdate{Name: baseBranch, Old: base}))
	_, err := tryCallHost(fork.node, (*Host).Compact, fork.newPruneRequest(deltaBaseBytes/2))
	knownbug.ExpectFailure(t, "a prune fails if the deltas that it must expand exceed the quota", func(t require.TestingT) { require.NoError(t, err) })
}
