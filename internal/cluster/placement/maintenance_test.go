package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const testZoneGracePeriod = 30 * time.Minute

var testClusterTime = time.UnixMilli(1_800_000_000_000)

// createZonedMap puts the first zoneSize of nine nodes into zone.
func createZonedMap(zone string, zoneSize int) *plan.Map {
	m := createMap(9)
	m.ClusterVersion = model.ClusterVersion5
	for index := range zoneSize {
		m.Nodes[index].Zone = zone
	}
	return m
}

func createZoneDetector(clusterTimeAtStart time.Time) *failureDetector {
	detector := newFailureDetector(1, time.Now(), testGracePeriod)
	detector.zoneGracePeriod, detector.clusterTimeAtStart = testZoneGracePeriod, clusterTimeAtStart
	return detector
}

// failFirstNodes returns the map one grace period after the first failedCount nodes were found down.
func failFirstNodes(detector *failureDetector, m *plan.Map, failedCount int) *plan.Map {
	m = runDetector(detector, m, createReports(m.Nodes[failedCount:]), testReportTimeout)
	return runDetector(detector, m, createReports(m.Nodes[failedCount:]), testReportTimeout+testGracePeriod)
}

func TestFailureDetector_defersTheRepairOfALostZoneOnly(t *testing.T) {
	for name, test := range map[string]struct {
		m           *plan.Map
		failedCount int
		isDeferred  bool
	}{
		"whole zone":        {createZonedMap("a", 3), 3, true},
		"most of the zone":  {createZonedMap("a", 3), 2, true},
		"half of the zone":  {createZonedMap("a", 4), 2, false},
		"zone of one node":  {createZonedMap("a", 1), 1, false},
		"nodes without one": {createZonedMap("", 9), 5, false},
	} {
		m := failFirstNodes(createZoneDetector(testClusterTime), test.m, test.failedCount)
		for _, node := range m.Nodes[:test.failedCount] {
			require.Equal(t, test.isDeferred, node.IsRepairDeferred(), name)
			require.Equal(t, !test.isDeferred, node.IsLost(), name)
		}
	}
	m := createZonedMap("a", 3)
	m.Nodes[0].Liveness = plan.Dead
	require.True(t, failFirstNodes(createZoneDetector(testClusterTime), m, 2).Nodes[1].IsLost(), "an earlier failure")
}

func TestFailureDetector_zoneDeferralOutlastsLeaderAndPartialReturn(t *testing.T) {
	m := failFirstNodes(createZoneDetector(testClusterTime), createZonedMap("a", 3), 3)
	successor, reports := createZoneDetector(testClusterTime.Add(time.Minute)), createReports(m.Nodes[1:])
	m = runDetector(successor, m, reports, testZoneGracePeriod-time.Minute)
	require.True(t, m.Nodes[0].IsRepairDeferred())
	require.Zero(t, m.Nodes[1].DeferralEnd)
	require.True(t, runDetector(successor, m, reports, testZoneGracePeriod-time.Minute+testReportTimeout).Nodes[0].IsLost())
}

func TestFailureDetector_endsMaintenance(t *testing.T) {
	m := createZonedMap("", 0)
	m.Nodes[0].InMaintenance, m.Nodes[0].DeferralEnd = true, testClusterTime.Add(time.Hour).UnixMilli()
	for name, test := range map[string]struct {
		clusterTime time.Time
		elapsed     time.Duration
		hasEnded    bool
	}{
		"before its end":             {testClusterTime, time.Hour - time.Second, false},
		"at its end":                 {testClusterTime, time.Hour, true},
		"before the first reading":   {time.Time{}, testGracePeriod - time.Second, false},
		"without any reading":        {time.Time{}, testGracePeriod, true},
		"after a step of all clocks": {testClusterTime.AddDate(-1, 0, 0), 0, true},
	} {
		node := runDetector(createZoneDetector(test.clusterTime), m, createReports(m.Nodes), test.elapsed).Nodes[0]
		require.Equal(t, test.hasEnded, !node.InMaintenance, name)
		require.Equal(t, test.hasEnded, node.DeferralEnd == 0, name)
	}
	require.True(t, failFirstNodes(createZoneDetector(testClusterTime), m, 1).Nodes[0].IsRepairDeferred())
}
