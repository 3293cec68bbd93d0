package placement

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// startWithoutSystemShard stops three voters of the system shard, and returns the other nodes. Then no node has a lease.
func startWithoutSystemShard(t *testing.T, nodeCount int) (remaining []*Service) {
	services, client := startEmptyNodes(t, nodeCount, false)
	client.MaxOmittedCount = 0
	_, err := client.Initialize(newTestContext(t, time.Minute), 4)
	require.NoError(t, err)
	for _, s := range services {
		require.NoError(t, s.Close()) // No report renews the lease afterwards.
		s.keyLease.expiry.Store(nil)
		if slices.Contains(s.getMap().Shards[model.SystemShard].Replicas[:3], s.self) {
			s.Network.Close()
		} else {
			remaining = append(remaining, s)
		}
	}
	return remaining
}

// The two remaining nodes cannot learn of a retirement from each other.
func TestService_ConfirmKeys_failsInAMinorityWithoutTheSystemShard(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	minority := startWithoutSystemShard(t, 5)
	require.Error(t, confirmKeysAfterExchange(t, minority[0], minority[1]))
}

func confirmKeysAfterExchange(t *testing.T, s, peer *Service) error {
	require.Eventually(t, func() bool { return s.fetchMap(t.Context(), s.Network.Peer(peer.self)) == nil }, time.Minute, time.Millisecond)
	_, err := s.ConfirmKeys(newTestContext(t, time.Second))
	return err
}

func TestService_ConfirmKeys_succeedsInAMajorityWithoutTheSystemShard(t *testing.T) {
	t.Parallel()
	returning := startWithoutSystemShard(t, 7)[0]
	require.Eventually(t, func() bool {
		_, err := returning.ConfirmKeys(t.Context())
		return err == nil
	}, time.Minute, time.Millisecond)
}

// The leader has lost its quorum, and has not noticed that yet. Its map may lack a retirement, a node or a request.
func TestService_answersNothingFromTheMapOfAnUnconfirmedTerm(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	unknownNode := &nodeRequest{Name: "unknown"}
	for name, callHandler := range map[string]func(context.Context, *Service) error{
		"report": func(ctx context.Context, s *Service) error { return s.sendReport(ctx) },
		"find_request": func(ctx context.Context, s *Service) error {
			_, err := s.handleFindRequest(ctx, &plan.Request{Key: [16]byte{1}})
			return err
		},
		"drain": func(ctx context.Context, s *Service) error {
			_, err := s.handleDrainNode(ctx, unknownNode)
			return err
		},
		"remove": func(ctx context.Context, s *Service) error {
			_, err := s.handleRemoveNode(ctx, unknownNode)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			services := startSystemShard(t)
			var leader *Service
			for _, s := range services {
				require.NoError(t, s.Close()) // No report renews the lease afterwards.
			}
			require.Eventually(t, func() bool {
				for _, leader = range services {
					if isServingLeader(leader.Host.GetGroup(model.SystemShard)) {
						return true
					}
				}
				return false
			}, time.Minute, time.Millisecond)
			for _, s := range services {
				if s != leader {
					s.Network.Close()
				}
			}
			leader.keyLease.expiry.Store(nil)
			require.Contains(t, []status.Code{status.NotLeader, status.Unavailable, status.OutcomeUnknown}, status.GetCode(callHandler(t.Context(), leader)))
			require.False(t, leader.keyLease.isValid(time.Now()))
		})
	}
}
