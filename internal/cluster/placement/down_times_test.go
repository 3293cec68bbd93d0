package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

func TestFoldReports_newLeaderContinuesAGracePeriod(t *testing.T) {
	for name, test := range map[string]struct {
		history  []plan.Liveness
		expected plan.Liveness
	}{
		"down throughout": {[]plan.Liveness{plan.Down, plan.Down, plan.Down}, plan.Dead},
		"live in between": {[]plan.Liveness{plan.Down, plan.Live, plan.Down}, plan.Down},
	} {
		t.Run(name, func(t *testing.T) {
			service := &Service{Config: Config{Directory: &Directory{}, GracePeriod: time.Hour}, leaderSignal: wait.NewSignal()}
			current := createMap(3)
			for index, liveness := range test.history {
				failed := current.Nodes[0]
				failed.Liveness = liveness
				current = current.Apply(current.NewUpdate([]plan.Node{failed}, nil))
				service.leader.downTimes.observeMap(current, time.Now().Add(time.Duration(index-2)*40*time.Minute))
			}
			for _, received := range createReports(current.Nodes[1:]) {
				received.Unreachable = []model.NodeID{current.Nodes[0].ID}
				service.leader.storeReport(2, received)
			}
			update, err := service.foldReports(current, 2)
			require.NoError(t, err)
			if update != nil {
				current = current.Apply(update)
			}
			require.Equal(t, test.expected, current.Nodes[0].Liveness)
		})
	}
}
