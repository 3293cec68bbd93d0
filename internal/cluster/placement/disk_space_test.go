package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
)

func setFreeBytes(s *Service, freeBytes int64) {
	s.Shards.(*noDataShards).usedBytes.Store(testDiskBytes - freeBytes)
	s.Receiver.nodeSignal.Notify()
}

func waitUntilLeader(t *testing.T, s *Service) {
	t.Helper()
	require.Eventually(t, func() bool { return isServingLeader(s.Host.GetGroup(model.SystemShard)) }, 2*time.Minute, 5*time.Millisecond)
}

func TestService_movesLeadershipOffFullDiskAndBack(t *testing.T) {
	services := startSystemShard(t)
	preference := services[0].getMap().Shards[model.SystemShard].Replicas
	slices.SortFunc(services, func(a, b *Service) int { return slices.Index(preference, a.self) - slices.Index(preference, b.self) })
	preferred, second, last := services[0], services[1], services[2]
	waitUntilLeader(t, preferred)

	setFreeBytes(second, minLeaderFreeBytes-1)
	setFreeBytes(preferred, minLeaderFreeBytes-1)
	waitUntilLeader(t, last)

	setFreeBytes(preferred, minLeaderFreeBytes+freeBytesHysteresis-1)
	requiredBytes := last.getRequiredFreeBytes(&last.getMap().Shards[model.SystemShard])
	require.Error(t, last.transferLeadership(t.Context(), model.SystemShard, last.Host.GetGroup(model.SystemShard), preferred.self, requiredBytes, true))

	setFreeBytes(preferred, minLeaderFreeBytes+freeBytesHysteresis)
	waitUntilLeader(t, preferred)

	preferred.Shards.(*noDataShards).hasRefusedExtent.Store(true)
	setFreeBytes(preferred, 2*minLeaderFreeBytes)
	waitUntilLeader(t, last)
}

func TestService_prefersAFailingExtentStoreToADiskThatRefusesWrites(t *testing.T) {
	t.Parallel()
	services := startSystemShard(t)
	preference := services[0].getMap().Shards[model.SystemShard].Replicas
	slices.SortFunc(services, func(a, b *Service) int { return slices.Index(preference, a.self) - slices.Index(preference, b.self) })
	preferred, failing, last := services[0], services[1], services[2]
	waitUntilLeader(t, preferred)

	failing.SetDiskFailing(true)
	setFreeBytes(last, diskspace.MinForWrites-1)
	setFreeBytes(preferred, diskspace.MinForWrites-1)
	waitUntilLeader(t, failing)
	requiredBytes := failing.getRequiredFreeBytes(&failing.getMap().Shards[model.SystemShard])
	require.Error(t, failing.transferLeadership(t.Context(), model.SystemShard, failing.Host.GetGroup(model.SystemShard), preferred.self, requiredBytes, true))

	setFreeBytes(last, minLeaderFreeBytes)
	waitUntilLeader(t, last)
}

func TestSpaceClassifier_limitsADiskLongerEachTimeItFills(t *testing.T) {
	const sufficientBytes = minLeaderFreeBytes + freeBytesHysteresis
	var classifier spaceClassifier
	now := time.Now()
	require.Equal(t, plan.Sufficient, classifier.classify(minLeaderFreeBytes, false, now, time.Minute))
	for _, limitedDuration := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		require.Equal(t, plan.Full, classifier.classify(minLeaderFreeBytes-1, false, now, time.Minute))
		require.Equal(t, plan.Full, classifier.classify(sufficientBytes-1, false, now, time.Minute))
		now = now.Add(limitedDuration)
		require.Equal(t, plan.Limited, classifier.classify(sufficientBytes, false, now.Add(-time.Second), time.Minute))
		require.Equal(t, plan.Sufficient, classifier.classify(sufficientBytes, false, now, time.Minute))
	}
}

func TestSpaceClassifier_boundsTheMovesToANodeThatFailsUnderItsReplicas(t *testing.T) {
	var classifier spaceClassifier
	m, detector := plan.NewMap("test", createMap(5).Nodes, 9), newFailureDetector(1, time.Now(), testGracePeriod)
	failing, refillCount := m.Nodes[0].ID, 0
	for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += time.Second {
		reports, hasReplicas := createReports(m.Nodes), m.CountReplicas()[failing] > 0
		reports[failing].IsFaulty = hasReplicas
		reports[failing].Space = classifier.classify(testDiskBytes, hasReplicas, detector.startedAt.Add(elapsed), testGracePeriod)
		m = runDetector(detector, m, reports, elapsed)
		moves := plan.PlanMoves(m, len(m.Shards), nil)
		for index := range moves {
			moves[index] = moves[index].CompleteMove()
		}
		m = m.Apply(m.NewUpdate(nil, moves))
		if !hasReplicas && m.CountReplicas()[failing] > 0 {
			refillCount++
		}
	}
	require.Equal(t, 6, refillCount, "the cooldown doubles from 30 s")
}

func TestService_IsReady_isFalseOnlyForAMinorityWithoutSpace(t *testing.T) {
	services := startSystemShard(t)
	waitForReadiness := func(expected bool) {
		t.Helper()
		require.Eventually(t, func() bool { return services[0].IsReady() == expected }, 2*time.Minute, 5*time.Millisecond)
	}
	setFreeBytes(services[0], minReadyFreeBytes-1)
	waitForReadiness(false)
	setFreeBytes(services[1], minReadyFreeBytes-1)
	waitForReadiness(true)
}
