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

func TestFoldReports_restartedLeaderContinuesAGracePeriod(t *testing.T) {
	for name, test := range map[string]struct {
		laterChanges []plan.Liveness
		expected     plan.Liveness
	}{
		"down throughout": {nil, plan.Dead},
		"live in between": {[]plan.Liveness{plan.Live, plan.Down}, plan.Down},
	} {
		t.Run(name, func(t *testing.T) {
			current := createMap(3)
			setLiveness := func(liveness plan.Liveness) {
				failed := current.Nodes[0]
				failed.Liveness = liveness
				current = current.Apply(current.NewUpdate([]plan.Node{failed}, nil))
			}
			setLiveness(plan.Down)
			var staleReporter, currentReporter downTimes // Neither sees the node as live.
			staleReporter.observeMap(current, time.Now().Add(-2*time.Hour))
			currentReporter.observeMap(current, time.Now().Add(-2*time.Hour))
			for _, liveness := range test.laterChanges {
				setLiveness(liveness)
			}
			currentReporter.observeMap(current, time.Now())

			service := &Service{Config: Config{Directory: &Directory{}, GracePeriod: time.Hour}, leaderSignal: wait.NewSignal()}
			for _, received := range createReports(current.Nodes[1:]) {
				received.Unreachable = []model.NodeID{current.Nodes[0].ID}
				received.Outages = append(staleReporter.listOutages(time.Now()), currentReporter.listOutages(time.Now())...)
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
