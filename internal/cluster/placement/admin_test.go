package placement

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// A lost response can make the gateway of a command take a running node for an unreachable or empty one.
func TestService_checksCommandsAgainstItsOwnState(t *testing.T) {
	t.Parallel()
	services := startSystemShard(t)
	s := services[0]
	for expected, send := range map[string]func() error{
		"has data of shard": func() error {
			if s.Host.GetGroup(model.SystemShard).GetStatus().Applied == 0 {
				return errors.New("the replica has applied no entry yet")
			}
			_, err := s.handleRecreateReplica(t.Context(), &recreateRequest{})
			return err
		},
		"would leave 2 nodes": func() error { return s.DrainNode(t.Context(), services[1].Identity.Name) },
	} {
		require.Eventually(t, func() bool {
			err := send()
			return assert.Error(t, err) && strings.Contains(err.Error(), expected) || t.Failed()
		}, time.Minute, time.Millisecond)
	}
}

// The placement leader can add voters as soon as a recovered shard has a leader.
func TestService_WaitForRecovery_countsVotersThatJoinedMeanwhile(t *testing.T) {
	t.Parallel()
	s := startSystemShard(t)[0]
	earlier := *s.getMap().Map
	earlier.Shards = []plan.Shard{{ID: model.SystemShard, Replicas: []model.NodeID{s.self}}}
	require.NoError(t, s.waitForRecovery(t.Context(), &mapView{Map: &earlier}, model.SystemShard, &epochRequest{}))
}
