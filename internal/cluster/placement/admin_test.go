package placement

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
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
			s.Directory.addRecoveries(recoveryRecords{{ID: "id", Members: s.getMap().ListMembers(), Shards: []model.ShardID{model.SystemShard}}})
			_, err := s.handleRecreateReplica(t.Context(), &recreateRequest{RecoveryID: "id"})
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

// The first command reopened the system shard, and ended before it had replaced the cached maps.
func TestService_RecoverShards_completesAnInterruptedRecoveryOfTheSystemShard(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	services := startSystemShard(t)
	s := services[0]
	require.Eventually(t, func() bool {
		_, err := callLeader(t.Context(), s, model.SystemShard, getStatusMethod, &empty{})
		return err == nil
	}, time.Minute, time.Millisecond)
	surveyed := s.surveyNodes(t.Context(), nil)
	require.NoError(t, s.announceEpochs(t.Context(), surveyed, []model.ShardID{model.SystemShard}))

	require.NoError(t, s.recoverShards(t.Context(), s.surveyNodes(t.Context(), nil)))
	require.Eventually(t, func() bool { return s.getMap().Version >= surveyed.view.NewEpoch().Version }, time.Minute, time.Millisecond)
}

// A replacement joins as soon as the system shard has a leader, which is before the command ends.
func TestService_RepeatSurvey_asksTheNodesThatHaveJoinedSince(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	services := startSystemShard(t)
	s, emptied := services[0], services[1]
	require.Eventually(t, func() bool { return s.checkSurvivors(s.surveyNodes(t.Context(), nil)) == nil }, time.Minute, time.Millisecond)
	earlier := *s.getMap().Map
	earlier.Nodes = []plan.Node{*earlier.GetNode(s.self), *earlier.GetNode(emptied.self)}
	command := &lossCommand{lost: []model.NodeID{emptied.self}, hasStoredBan: true}
	repeated := s.repeatSurvey(t.Context(), &survey{observation: new(observation), view: &mapView{Map: &earlier}, lossCommand: command})
	require.NoError(t, s.checkSurvivors(repeated))
	require.Len(t, repeated.responded, len(services))
}

// A process that is being killed resets the dial which its listener has already accepted.
func TestService_QueryNode_reportsAProcessThatEndsDuringADialAsStopped(t *testing.T) {
	t.Parallel()
	s := startService(t, "n0")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			listener.Close()
			conn.Close()
		}
	}()
	killed := plan.NewNode(plan.Identity{Name: "killed", Address: listener.Addr().String(), StartedAt: 1})
	s.Directory.recordAnnouncement(killed.Identity)
	require.True(t, s.queryNode(t.Context(), &killed).IsStopped)
}
