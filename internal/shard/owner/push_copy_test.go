package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

func TestPush_copyIsNeitherAppliedAgainNorReportedAsRejected(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	for name, idempotency := range map[string]*model.Idempotency{"a/git": nil, "a/rest": {Key: [16]byte{1}}} {
		target := n.createTarget(name)
		target.TokenID = model.NewTokenID(1)
		base := n.pushCommit(target, object.ID{})
		requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target, ForPush: true})
		request := newPushCall(target, base, 0).Request
		request.FollowsAdvertisement, request.Idempotency = idempotency == nil, idempotency
		sendPush := func(request shardapi.PushRequest) string {
			return string(requireCall(n, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}).Result)
		}
		require.Empty(t, sendPush(request))
		require.Contains(t, sendPush(request), protocol.PossibleCopyReason)

		other, update := shardapi.Target{Name: name}, request.Updates[0]
		require.Empty(t, sendPush(shardapi.PushRequest{Target: other, Updates: []model.RefUpdate{{Name: update.Name, Old: update.New, New: base}}}))
		requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: other, ForPush: true})
		require.Contains(t, sendPush(request), protocol.PossibleCopyReason)
		require.Equal(t, base, n.readTip(target))
	}
}
