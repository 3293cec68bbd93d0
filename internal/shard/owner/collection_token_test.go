package owner

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestCollection_removesNothingAfterItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	var revokeToken atomic.Pointer[func()]
	c := newTestCluster(t, []model.NodeID{1})
	c.retention = time.Hour
	c.stepHook = func(kind kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		if kind == kernel.ProposalStep && slices.Contains(strings.Fields(describeProposal(entry)), "Commit") {
			if revoke := revokeToken.Swap(nil); revoke != nil {
				(*revoke)()
			}
		}
		return true, nil
	}
	n := c.startNode(1)
	n.waitForLeader(1)
	for name, idempotency := range map[string]*model.Idempotency{"a/unkeyed": nil, "a/keyed": {Key: [16]byte{1}}} {
		target := n.createTarget(name)
		rewind := newPushCall(target, object.ID{}, 0)
		rewind.Request.Updates[0].Old = n.pushCommit(target, object.ID{})
		require.Empty(t, requireCall(n, shardapi.Push, rewind).Result)

		call := shardapi.CollectCall{Target: target, IsImmediate: true, Idempotency: idempotency}
		call.Target.TokenID = model.NewTokenID(1)
		revokeToken.Store(new(func() {
			_, err := callNode(n, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: 1, Token: call.Target.TokenID})
			assert.NoError(t, err)
		}))
		_, err := n.Router.CollectGarbage(t.Context(), call)
		require.Equal(t, status.Unauthenticated, status.GetCode(err), "%s: %v", name, err)
		require.Positive(t, requireCall(n, shardapi.CollectGarbage, &shardapi.CollectCall{Target: target, IsImmediate: true}).RemovedObjectCount, name)
	}
}
