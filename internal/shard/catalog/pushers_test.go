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
	applyStep(1, model.PushStep{Name: "a/b", Repo: model.NewRepoID(1), Key: 1})
	advertisement := model.PushStep{Name: "a/b", Repo: id, AdvertisementID: 1}
	applyStep(retention, advertisement)
	require.NotZero(t, c.GetPusher(&advertisement).OtherPushExpiresAt)
	applyStep(2*retention, advertisement)
	require.Zero(t, c.GetPusher(&advertisement).OtherPushExpiresAt)

	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 4 * retention, Expire: true})
	require.Equal(t, Pusher{Repo: id}, c.GetPusher(&advertisement))
	require.Zero(t, c.GetNextExpiry())
}

func TestCatalog_GetPushRecordUsage_countsEachRetainedRowOfARepositoryToken(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	token, namespaceToken, retention := model.NewTokenID(1), model.NewTokenID(model.SystemShard), pusherRetention.Milliseconds()
	applyLanding := func(now int64, pusher model.TokenID, updatesHash uint64) {
		step := model.PushStep{Name: "a/b", Token: pusher, Repo: id, Key: updatesHash}
		applyNext(t, c, Command{Version: model.ClusterVersion4, Time: now, PushSteps: []model.PushStep{step}, PushRecords: []int{0}})
	}
	for _, pusher := range []model.TokenID{token, namespaceToken, {}} {
		applyLanding(1, pusher, 1)
		applyLanding(1, pusher, 2)
	}
	applyLanding(retention, token, 2)
	require.EqualValues(t, 2*pushRecordBytes, c.GetPushRecordUsage(token))
	require.Zero(t, c.GetPushRecordUsage(namespaceToken))
	require.Zero(t, c.GetPushRecordUsage(model.TokenID{}))

	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 2 * retention, Expire: true})
	require.EqualValues(t, pushRecordBytes, c.GetPushRecordUsage(token))
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 3 * retention, Expire: true})
	require.Zero(t, c.GetPushRecordUsage(token))
}
