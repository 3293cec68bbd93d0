package health

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// firewall selects the dials that fail. Established connections keep working.
type firewall func(from, to model.NodeID) bool

// startProbes returns the probes of the fully connected nodes 1 to 5.
func startProbes(t *testing.T) (probes []*ConnectionProbe, isBlocked *atomic.Pointer[firewall]) {
	return startProbesBehind(t, nil)
}

// startProbesBehind is startProbes with a firewall from the start, unless initialRule is nil.
func startProbesBehind(t *testing.T, initialRule *firewall) (probes []*ConnectionProbe, isBlocked *atomic.Pointer[firewall]) {
	addresses, isBlocked := &transporttest.Cluster{}, &atomic.Pointer[firewall]{}
	isBlocked.Store(initialRule)
	for self := model.NodeID(1); self <= 5; self++ {
		resolve := func(node model.NodeID) (string, bool) {
			if rule := isBlocked.Load(); rule != nil && (*rule)(self, node) {
				return "", false
			}
			return addresses.Resolve(node)
		}
		network, err := transport.NewNetwork(transport.Config{
			Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: resolve, MinTimeout: transporttest.MinTimeout,
		})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		probes = append(probes, StartConnectionProbe(t.Context(), network))
		network.Serve()
		addresses.SetAddress(self, network.Address())
	}
	for _, probe := range probes {
		require.Eventually(t, func() bool {
			for _, node := range addresses.ListLiveNodes() {
				_, _ = getStallsMethod.Call(t.Context(), probe.network.Peer(node), &empty{}) // It has no handler.
			}
			return len(probe.network.ChooseConnectedPeers(len(probes))) == len(probes)-1
		}, time.Minute, time.Millisecond)
	}
	return probes, isBlocked
}

func TestConnectionProbe_FindFault_blamesOnlyLoneNode(t *testing.T) {
	t.Parallel()
	probes, isBlocked := startProbes(t)
	for name, testCase := range map[string]struct {
		rule           firewall
		expectedFaulty model.NodeID
	}{
		"inbound":          {func(_, to model.NodeID) bool { return to == 2 }, 2},
		"outbound":         {func(from, _ model.NodeID) bool { return from == 3 }, 3},
		"one link":         {func(from, to model.NodeID) bool { return from+to == 3 }, 0},
		"every dial":       {func(_, _ model.NodeID) bool { return true }, 0},
		"inbound of most":  {func(_, to model.NodeID) bool { return to <= 3 }, 0},
		"outbound of most": {func(from, _ model.NodeID) bool { return from <= 3 }, 0},
	} {
		isBlocked.Store(&testCase.rule)
		for _, probe := range probes {
			if probe.network.Self() == testCase.expectedFaulty {
				require.Eventually(t, func() bool { return probe.findFault(t.Context()) }, time.Minute, time.Millisecond, name)
			} else {
				require.False(t, probe.findFault(t.Context()), "%s, node %d", name, probe.network.Self())
			}
		}
	}
}

func TestConnectionProbe_runsAfterFailedDialOfPeer(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	probes, isBlocked := startProbes(t)
	// Node 3 has dialed and accepted a connection, so its start requires no round.
	dialer, blocked := probes[0], probes[2]
	isBlocked.Store(new(firewall(func(_, to model.NodeID) bool { return to == blocked.network.Self() })))
	require.Eventually(t, func() bool {
		_, err := dialer.network.DoHTTP(blocked.network.Self(), httptest.NewRequest(http.MethodGet, "/", nil))
		return err != nil && blocked.GetStall() > 0
	}, time.Minute, 100*time.Millisecond)
	require.Zero(t, dialer.GetStall())
	isBlocked.Store(nil)
	require.Eventually(t, func() bool { return blocked.GetStall() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestConnectionProbe_GetStall_endsWithAHandshakeInEachDirection(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	probes, isBlocked := startProbes(t)
	dialer, blocked := probes[0], probes[2]
	isBlocked.Store(new(firewall(func(_, to model.NodeID) bool { return to == blocked.network.Self() })))
	require.Eventually(t, func() bool {
		_, err := dialer.network.DoHTTP(blocked.network.Self(), httptest.NewRequest(http.MethodGet, "/", nil))
		return err != nil && blocked.GetStall() > minFaultStall
	}, time.Minute, 100*time.Millisecond)

	isBlocked.Store(nil)
	counts := blocked.network.GetHandshakeCounts()
	require.NoError(t, dialer.network.ProbeDial(t.Context(), blocked.network.Self()))
	require.NoError(t, blocked.network.ProbeDial(t.Context(), dialer.network.Self()))
	require.Eventually(t, func() bool { return blocked.network.GetHandshakeCounts().Accepted > counts.Accepted }, time.Minute, time.Millisecond)
	require.Zero(t, blocked.GetStall())
}

func TestConnectionProbe_HasPassed_waitsUntilPeersCanDialTheNode(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	probes, isBlocked := startProbesBehind(t, new(firewall(func(_, to model.NodeID) bool { return to == 1 })))
	for _, probe := range probes[1:] {
		require.Eventually(t, probe.HasPassed, time.Minute, time.Millisecond)
	}
	unreachable := probes[0]
	require.Eventually(t, func() bool { return unreachable.HasPassed() || unreachable.GetStall() > 0 }, time.Minute, time.Millisecond)
	require.False(t, unreachable.HasPassed())
	isBlocked.Store(nil)
	require.Eventually(t, unreachable.HasPassed, time.Minute, time.Millisecond)
}
