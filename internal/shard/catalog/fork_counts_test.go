package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

// Charges and refunds are repeated and reordered. Forks with an odd id are those of a derived token with a limit of its own.
func TestChargeFork_countsEachForkOnceUntilItsRefund(t *testing.T) {
	limits := []model.ForkCountLimit{{Token: model.TokenID{1}, MaxForks: 4}, {Token: model.TokenID{2}, MaxForks: 2}}
	propertytest.Check(t, func(t *rapid.T) {
		c := New(MemoryStore{}, 0, nullObserver{})
		var counts [2]uint32
		isCounted, isCancelled := map[byte]bool{}, map[byte]bool{}
		for range 40 {
			fork, isRefund := rapid.ByteRange(0, 11).Draw(t, "fork"), rapid.IntRange(0, 3).Draw(t, "kind") == 0
			charge := model.ForkCharge{Limits: limits[:1+fork%2], ExpiresAt: 100, IsCancelled: isRefund}
			err := applyNext(t, c, Command{ChargeFork: &ChargeFork{Fork: model.RepoID{fork}, Charge: charge}}).Err
			hasRoom := counts[0] < limits[0].MaxForks && (fork%2 == 0 || counts[1] < limits[1].MaxForks)
			require.Equal(t, isRefund || isCounted[fork] || hasRoom && !isCancelled[fork], err == nil, err)
			isCounted[fork], isCancelled[fork] = err == nil && !isRefund, isCancelled[fork] || isRefund
			counts = [2]uint32{}
			for other := range isCounted {
				if isCounted[other] {
					counts[0], counts[1] = counts[0]+1, counts[1]+uint32(other%2)
				}
			}
			if rapid.Bool().Draw(t, "restarts") {
				c = reloadCatalog(c)
			}
		}
		applyNext(t, c, Command{Time: 100, Expire: true})
		_, isStored := c.getForkCount(limits[0].Token)
		require.False(t, isStored)
	})
}

func TestCancelFork_excludesFinishFork(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	cancelled, finished := model.RepoID{1}, model.RepoID{2}
	for _, id := range []model.RepoID{cancelled, finished} {
		pending := &model.Repository{State: model.RepoState{ID: id}, Name: "a/" + id.String(), Phase: model.PendingFork, ForkCharge: new(model.ForkCharge)}
		require.NoError(t, applyNext(t, c, Command{Create: pending}).Err)
	}
	require.NoError(t, applyNext(t, c, Command{CancelFork: &cancelled}).Err)
	require.Equal(t, status.Unavailable, status.GetCode(applyNext(t, c, Command{FinishFork: &FinishFork{Repo: cancelled}}).Err))
	require.NoError(t, applyNext(t, c, Command{FinishFork: &FinishFork{Repo: finished}}).Err)
	require.ErrorIs(t, applyNext(t, c, Command{CancelFork: &finished}).Err, ErrForkNotPending)
	require.Nil(t, c.GetRepository(finished).ForkCharge)
}
