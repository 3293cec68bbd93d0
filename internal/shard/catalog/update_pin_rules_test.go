package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestUpdatePin_holdsEveryReturnedVersionUntilItsForkIsGone(t *testing.T) {
	c, parent := newCatalogWithRepository(t)
	forks := []model.RepoID{{2}, {3}}
	var returned []uint64
	for seq := range uint64(MaxUpdatePins + 3) {
		applyNext(t, c, newPushCommand(parent, seq))
		pin := applyNext(t, c, Command{Pin: &AddPins{Parent: parent, Forks: forks, IsUpdate: seq > 0}}).Pins[1]
		if pin.Seq != 0 {
			returned = append(returned, pin.Seq)
		}
	}
	require.Len(t, returned, 1+MaxUpdatePins)
	require.Equal(t, returned, c.ListPinnedSeqs(parent, 0, 999))
	applyNext(t, c, Command{Delete: &parent})
	applyNext(t, c, Command{Unpin: &PinKey{Parent: parent, Fork: forks[0]}})
	require.Equal(t, returned, c.ListPinnedSeqs(parent, 0, 999))
	applyNext(t, c, Command{Unpin: &PinKey{Parent: parent, Fork: forks[1]}})
	require.True(t, IsReleased(c.GetRepository(parent)))
}
