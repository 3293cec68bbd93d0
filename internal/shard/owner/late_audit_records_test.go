package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

// expectLateRecord adds a record to the shard of l. Another shard's later records precede one whose sequence number is ahead of the time.
func expectLateRecord(t *testing.T, l leader) {
	sequence := addRecordToShard(t, l)
	knownbug.ExpectFailure(t, "an audit record is listed late", func(t require.TestingT) { require.Less(t, sequence, getFutureSequence(time.Second)) })
}

func TestAuditRecord_knownIssueIsLateAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	l := startSingleOwner(t).waitForLeader(1)
	requireCommand(t, l, catalog.Command{PinRebuild: &catalog.PinRebuild{}})
	expectLateRecord(t, l)
}

func TestAuditRecord_knownIssueIsLateAfterAChangeOfLeaderWithoutShard1(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{3}, []model.NodeID{1, 2}) // Node 3 never starts.
	nodes := &auditNodes{follower: c.startNode(1), owner: c.startNode(2)}
	_, l := nodes.changeLeader()
	requireCommand(t, l, catalog.Command{ReserveAudit: getFutureSequence(time.Hour)}) // It outlasts a slow change of leader.
	_, l = nodes.changeLeader()
	expectLateRecord(t, l)
}
