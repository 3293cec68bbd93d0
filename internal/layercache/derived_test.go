package layercache

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func TestFindNeighbors_choosesNearestOnEachSideInOneHistory(t *testing.T) {
	newHistoryPosition := func(history byte, generation uint32) actorapi.HistoryPosition {
		return actorapi.HistoryPosition{FirstPack: [16]byte{history}, Generation: generation}
	}
	results := []*actorapi.DeriveResponse{{}, {HistoryPosition: newHistoryPosition(2, 25)}}
	for _, generation := range []uint32{10, 40, 20, 30} {
		results = append(results, &actorapi.DeriveResponse{HistoryPosition: newHistoryPosition(1, generation)})
	}
	for historyPosition, expected := range map[actorapi.HistoryPosition][2]*actorapi.DeriveResponse{
		newHistoryPosition(1, 25): {results[4], results[5]},
		newHistoryPosition(1, 5):  {nil, results[2]},
		newHistoryPosition(1, 40): {results[3], nil},
		newHistoryPosition(3, 25): {},
		{}:                        {},
	} {
		require.Equal(t, expected, findNeighbors(slices.Values(results), historyPosition), historyPosition)
	}
}

func TestDerivedService_findDerived_asksBuilderWithoutBuilding(t *testing.T) {
	cluster, services := &transporttest.Cluster{}, map[model.NodeID]*derivedService{}
	for _, node := range []model.NodeID{1, 2, 3} {
		network := cluster.StartNetwork(t, node)
		services[node] = &derivedService{config: Config{Network: network, Directory: cluster}, caches: newDerivedCaches()}
		findDerivedMethod.Handle(network.Mux(), services[node].findBuilt)
	}
	request := &actorapi.DeriveRequest{Key: derivedKey{7}}
	requireData := func(expected string) {
		for _, service := range services {
			require.Eventually(t, func() bool { // A call may exceed findDerivedTimeout.
				response, err := service.findDerived(t.Context(), request)
				return err == nil && string(response.Data) == expected
			}, time.Minute, time.Millisecond)
		}
	}
	requireData("")
	builder := services[services[1].chooseBuilders(request)[0]]
	builder.caches.built.Set(request.Key, &actorapi.DeriveResponse{Data: []byte("table")})
	requireData("table")
}

func TestDerivedCaches_expireUnusedResults(t *testing.T) {
	built := newDerivedCaches().built
	built.Set(derivedKey{}, &actorapi.DeriveResponse{})
	entry, found := built.GetEntry(derivedKey{})
	require.True(t, found)
	require.LessOrEqual(t, entry.ExpiresAfter(), derivedIdleTimeout)
}

func TestLocateDerived_cancelsTheBuildOfAnAbandonedRequest(t *testing.T) {
	cluster := &transporttest.Cluster{}
	network := cluster.StartNetwork(t, 1)
	service := &derivedService{config: Config{Network: network, Directory: cluster}, caches: newDerivedCaches()}
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	buildDerivedMethod.Handle(network.Mux(), func(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
		return loadDerived(ctx, service.caches.built, service.caches.builds, request.Key, func(ctx context.Context) (*actorapi.DeriveResponse, error) {
			cancel()
			<-ctx.Done()
			close(cancelled)
			return nil, ctx.Err()
		})
	})
	_, err := service.locateDerived(ctx, &actorapi.DeriveRequest{})
	require.ErrorIs(t, err, context.Canceled)
	<-cancelled
}
