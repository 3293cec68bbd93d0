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
