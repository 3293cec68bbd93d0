package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestCatalog_GetPusher_retainsAPushToAnotherRepositoryUntilItExpires(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	retention := pusherRetention.Milliseconds()
	applyStep := func(now int64, step model.PushStep) {
		applyNext(t, c, Command{Version: model.ClusterVersion4, Time: now, Expire: true})
		applyNext(t, c, Command{Version: model.ClusterVersion4, Time: now, PushSteps: []model.PushStep{step}})
	}
	applyStep(1, model.PushStep{Name: "a/b", Repo: model.NewRepoID(1), UpdatesHash: 1})
	advertisement := model.PushStep{Name: "a/b", Repo: id, AdvertisementID: 1}
	applyStep(retention, advertisement)
	require.NotZero(t, c.GetPusher(&advertisement).OtherPushExpiresAt)
	applyStep(2*retention, advertisement)
	require.Zero(t, c.GetPusher(&advertisement).OtherPushExpiresAt)

	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 4 * retention, Expire: true})
	require.Equal(t, Pusher{Repo: id}, c.GetPusher(&advertisement))
	require.Zero(t, c.GetNextExpiry())
}

func TestCatalog_GetLandingUsage_countsEachRetainedRowOfARepositoryToken(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	token, namespaceToken, retention := model.NewTokenID(1), model.NewTokenID(model.SystemShard), pusherRetention.Milliseconds()
	applyLanding := func(now int64, pusher model.TokenID, updatesHash uint64) {
		step := model.PushStep{Name: "a/b", Token: pusher, Repo: id, UpdatesHash: updatesHash}
		applyNext(t, c, Command{Version: model.ClusterVersion4, Time: now, PushSteps: []model.PushStep{step}, ForwardedLandings: []int{0}})
	}
	for _, pusher := range []model.TokenID{token, namespaceToken, {}} {
		applyLanding(1, pusher, 1)
		applyLanding(1, pusher, 2)
	}
	applyLanding(retention, token, 2)
	require.EqualValues(t, 2*forwardedLandingBytes, c.GetLandingUsage(token))
	require.Zero(t, c.GetLandingUsage(namespaceToken))
	require.Zero(t, c.GetLandingUsage(model.TokenID{}))

	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 2 * retention, Expire: true})
	require.EqualValues(t, forwardedLandingBytes, c.GetLandingUsage(token))
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 3 * retention, Expire: true})
	require.Zero(t, c.GetLandingUsage(token))
}
