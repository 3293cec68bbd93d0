package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestPush_completesOnlyWithinTheGracePeriodOfItsExpiredToken(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	for _, call := range []*shardapi.PushCall{newPushCall(target, object.ID{}, 0), n.uploadPack(target)} {
		call.Request.Target.TokenExpiresAt = time.Now().Add(-16 * time.Minute).UnixMilli()
		require.Equal(t, status.Unauthenticated, getCallCode(n, shardapi.Push, call))
	}
	require.Zero(t, n.getState(target).Seq)

	target.TokenExpiresAt = time.Now().Add(-10 * time.Minute).UnixMilli()
	n.pushCommit(target, object.ID{})
}
