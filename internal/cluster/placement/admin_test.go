package placement

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
