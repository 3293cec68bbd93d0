package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// emptyStateMachine serves a data shard without entries.
type emptyStateMachine struct{ multiraft.StateMachine }

func (emptyStateMachine) GetCheckpoint() multiraft.Position { return multiraft.Position{} }

func (emptyStateMachine) Apply(uint64, []byte) any { return nil }

func (emptyStateMachine) BeginCheckpoint(multiraft.Position) func(context.Context) error {
	return func(context.Context) error { return nil }
}

func (*noDataShards) IsComplete(model.ShardID) bool { return true }

func (*noDataShards) IsStalled(model.ShardID) bool { return false }

func (*noDataShards) IsUnverified(model.ShardID) bool { return false }

func (*noDataShards) GetCopyProgress(model.ShardID) (uint64, uint64) { return 0, 0 }

func (*noDataShards) GetExtentChangeIndex(model.ShardID) uint64 { return 0 }

// startEmptyNodes returns count nodes and a client of them. If hasSeed is set, the first is the seed of the others.
func startEmptyNodes(t *testing.T, count int, hasSeed bool) ([]*Service, *Client) {
	var services []*Service
	var addresses, seeds []string
	for index := range count {
		s := startService(t, fmt.Sprintf("n%d", index), seeds...)
		services, addresses = append(services, s), append(addresses, s.Identity.Address)
		if hasSeed {
			seeds = addresses[:1]
		}
	}
	client, err := NewClient([]byte(t.Name()), addresses)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	client.MaxOmittedCount = GetMaxOmittedCount(count)
	return services, client
}

func newTestContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// stopAnnouncements ends the loops of s. They would spread its map, and so complete an interrupted creation at an unknown time.
func stopAnnouncements(t *testing.T, s *Service) {
	require.Eventually(t, s.hasSynced.Load, time.Minute, time.Millisecond)
	require.NoError(t, s.Close())
}

func TestClient_Initialize_continuesWithoutAbsentNode(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	services, client := startEmptyNodes(t, 5, true)
	services[3].Network.Close()
	ctx := newTestContext(t, time.Minute)
	created, err := client.Initialize(ctx, 4)
	require.NoError(t, err)
	require.Equal(t, 4, created.NodeCount)
	require.Len(t, client.Omitted, 1)
	require.ErrorContains(t, client.Omitted[0], services[3].Identity.Address)
	require.NoError(t, client.WaitUntilServing(ctx))
	require.Nil(t, services[0].getMap().GetNode(services[3].self))
}

func TestClient_Initialize_changesNothingIfTooManyNodesOrAllSeedsAreAbsent(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for expectedError, absentCount := range map[string]int{"did not answer, and at most 1 may be absent": 2, "no other node has reached a seed": 1} {
		t.Run(fmt.Sprint(absentCount), func(t *testing.T) {
			t.Parallel()
			services, client := startEmptyNodes(t, 5, false)
			for _, address := range client.addresses[absentCount:] { // The handshakes must not use up the timeout below on a busy machine.
				_, err := callAll(newTestContext(t, time.Minute), &Client{network: client.network, addresses: []string{address}}, describeMethod, &empty{})
				require.NoError(t, err)
			}
			for _, s := range services[:absentCount] {
				s.Network.Close()
			}
			_, err := client.Initialize(newTestContext(t, 8*time.Second), 4)
			require.ErrorContains(t, err, expectedError)
			require.ErrorContains(t, err, services[0].Identity.Address)
			require.Empty(t, services[4].prepared.getClusterID())
		})
	}
}

func TestClient_Initialize_resumesInterruptedCreation(t *testing.T) {
	t.Parallel()
	services, client := startEmptyNodes(t, 4, false)
	ctx := newTestContext(t, time.Minute)
	_, err := client.prepareCluster(ctx, 2)
	require.NoError(t, err)
	prepared, err := client.prepareCluster(ctx, 4)
	require.NoError(t, err)
	stopAnnouncements(t, services[2])
	require.NoError(t, services[2].activatePreparedMap(prepared.ClusterID))

	resumed, err := client.Initialize(ctx, 8)
	require.NoError(t, err)
	require.Equal(t, &Initialization{ClusterID: prepared.ClusterID, NodeCount: 4, ShardCount: 4, IsResumed: true}, resumed)
	require.NoError(t, client.WaitUntilServing(ctx))
	_, err = client.Initialize(ctx, 4)
	require.ErrorIs(t, err, ErrInitialized)
}

func findArbiter(services []*Service) *Service {
	return slices.MinFunc(services, func(a, b *Service) int { return cmp.Compare(a.self, b.self) })
}

// omitArbiter returns a client of services without the node with the lowest id.
func omitArbiter(services []*Service, client *Client) *Client {
	isArbiter := func(address string) bool { return address == findArbiter(services).Identity.Address }
	return &Client{network: client.network, addresses: slices.DeleteFunc(slices.Clone(client.addresses), isArbiter)}
}

func TestClient_Initialize_createsOneClusterIfConcurrentCallsOmitDifferentNodes(t *testing.T) {
	t.Parallel()
	services, delayed := startEmptyNodes(t, 4, false)
	ctx := newTestContext(t, time.Minute)
	prepared, err := delayed.prepareCluster(ctx, 1)
	require.NoError(t, err)
	_, err = omitArbiter(services, delayed).Initialize(ctx, 1)
	require.ErrorContains(t, err, "another init may have created cluster "+prepared.ClusterID)

	stopAnnouncements(t, findArbiter(services))
	require.NoError(t, delayed.activateArbiter(ctx, prepared))
	_, err = delayed.Initialize(ctx, 1)
	require.NoError(t, err)
	for _, s := range services {
		require.Equal(t, prepared.ClusterID, s.getMap().ClusterID)
	}
}

func TestClient_Initialize_isSupersededByACallWithAnotherArbiter(t *testing.T) {
	t.Parallel()
	services, complete := startEmptyNodes(t, 4, false)
	ctx, partial := newTestContext(t, time.Minute), omitArbiter(services, complete)
	superseded, err := partial.prepareCluster(ctx, 1)
	require.NoError(t, err)
	prepared, err := complete.prepareCluster(ctx, 1)
	require.NoError(t, err)
	require.ErrorContains(t, partial.activateArbiter(ctx, superseded), "is used by another init")
	require.NoError(t, complete.activateArbiter(ctx, prepared))
}

func TestService_DescribeNode_isConsistentDuringActivation(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const nodeCount, readerCount = 10, 32
	for index := range nodeCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			services, client := startEmptyNodes(t, 1, false)
			prepared, err := client.prepareCluster(t.Context(), 1)
			require.NoError(t, err)
			var readers errgroup.Group
			for range readerCount {
				readers.Go(func() error {
					described := services[0].describeNode()
					for !described.isMember() && t.Context().Err() == nil {
						described = services[0].describeNode()
					}
					if described.CallerInfo.ClusterID != prepared.ClusterID || described.ShardCount != 2 {
						return fmt.Errorf("got cluster %q, %d shards and %d replicas", described.CallerInfo.ClusterID, described.ShardCount, len(described.Replicas))
					}
					return nil
				})
			}
			require.NoError(t, services[0].activatePreparedMap(prepared.ClusterID))
			require.NoError(t, readers.Wait())
		})
	}
}

func TestFindInterruptedCreation_ignoresUnreadyNodeOfServingCluster(t *testing.T) {
	newMember := func(term uint64) *description {
		return &description{CallerInfo: callerInfo{ClusterID: "test"}, Replicas: []replicaState{{Term: term}}}
	}
	for _, terms := range [][2]uint64{{2, 2}, {1, 2}, {0, 0}} {
		_, err := findInterruptedCreation(newMember(terms[0]), []*description{newMember(terms[0]), newMember(terms[1])})
		require.ErrorIs(t, err, ErrInitialized, "terms %v", terms)
	}
	found, err := findInterruptedCreation(newMember(1), []*description{newMember(1), newMember(0)})
	require.NoError(t, err)
	require.True(t, found.IsResumed)
}
