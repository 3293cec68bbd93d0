package owner

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

func newReadAuditCall(untilSequence uint64) *shardapi.ReadAuditCall {
	until := model.AuditPosition{Sequence: untilSequence, Shard: 1}
	return &shardapi.ReadAuditCall{Shards: []model.ShardID{1}, Namespace: "a", Limit: 100, Until: until}
}

// readAuditEntries returns the records of namespace "a" in shard 1.
func (n *testNode) readAuditEntries() []shardapi.AuditEntry {
	positions := requireCall(n, shardapi.ReadAudit, newReadAuditCall(0)).Entries
	require.NotEmpty(n.t, positions)
	return requireCall(n, shardapi.ReadAudit, newReadAuditCall(positions[len(positions)-1].Position.Sequence)).Entries
}

// addAuditRecord returns the sequence number of a new record.
func (n *testNode) addAuditRecord() uint64 {
	requireCommand(n.t, n.waitForLeader(1), catalog.Command{Audit: &model.AuditRecord{Namespace: "a"}})
	entries := n.readAuditEntries()
	return entries[len(entries)-1].Position.Sequence
}

// getFutureSequence returns the sequence number of a record of another shard, which is ahead of this one's time.
func getFutureSequence(offset time.Duration) uint64 {
	return kernel.ConvertToAuditSequence(time.Now().Add(offset).UnixMilli())
}

func TestReadAudit_sealsWithoutALogEntryAndBindsTheNextLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	first, second := c.startNode(1), c.startNode(2)
	l := first.takeLeadership(second)
	requireCall(first, shardapi.ReadAudit, newReadAuditCall(1))
	reservation := queryCatalog(t, l, (*catalog.Catalog).GetAuditReservation)
	require.Greater(t, reservation, getFutureSequence(0))

	requireCall(first, shardapi.ReadAudit, newReadAuditCall(reservation-1000))
	require.EqualValues(t, 1, queryCatalog(t, l, (*catalog.Catalog).GetAuditSeal), "the read has committed a seal")
	require.Greater(t, first.addAuditRecord(), reservation-1000)

	requireCall(first, shardapi.ReadAudit, newReadAuditCall(reservation))
	second.takeLeadership(first)
	require.Greater(t, second.addAuditRecord(), reservation)

	beyondReservation := getFutureSequence(time.Hour)
	requireCall(second, shardapi.ReadAudit, newReadAuditCall(beyondReservation))
	first.takeLeadership(second)
	require.Greater(t, first.addAuditRecord(), beyondReservation)
}

func TestReadAudit_isNotOvertakenByARunningProposal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	var holdsRecord atomic.Bool
	isHeld, released := make(chan struct{}), make(chan struct{})
	c.stepHook = func(kind kernel.StepKind, entry []byte) (bool, error) {
		if command, _ := catalog.DecodeCommand(entry); kind == kernel.ProposalStep && command.Audit != nil && holdsRecord.Swap(false) {
			close(isHeld)
			<-released
		}
		return true, nil
	}
	n := c.startNode(1)
	l := n.waitForLeader(1)
	requireCall(n, shardapi.ReadAudit, newReadAuditCall(1))
	reservation := queryCatalog(t, l, (*catalog.Catalog).GetAuditReservation)
	holdsRecord.Store(true)
	var proposal sync.WaitGroup
	proposal.Go(func() { _, _ = l.Propose(&catalog.Command{Audit: &model.AuditRecord{Namespace: "a"}}) })
	<-isHeld
	_, err := callNode(n, shardapi.ReadAudit, newReadAuditCall(reservation))
	close(released)
	proposal.Wait()
	require.NoError(t, err)
	require.Greater(t, n.readAuditEntries()[0].Position.Sequence, reservation)
}

func TestAuditRecord_followsTheReservationsThatAForcedRecoveryHasLost(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	cursor := getFutureSequence(kernel.AuditReservationPeriod - time.Second)
	requireCommand(t, n.waitForLeader(1), catalog.Command{PinRebuild: &catalog.PinRebuild{}})
	require.Greater(t, n.addAuditRecord(), cursor)
}

func TestAuditRecord_hasNoSequenceNumberFromAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	n, _ := startWithClockErrors(t, map[model.NodeID]time.Duration{1: clockError})
	require.Less(t, n.addAuditRecord(), getFutureSequence(time.Minute))
}

func TestReadAudit_returnsTheFirstRecordsOfSeveralShards(t *testing.T) {
	t.Parallel()
	n := newTestCluster(t, []model.NodeID{1}, []model.NodeID{1}).startNode(1)
	first, second := n.waitForLeader(1), n.waitForLeader(2)
	var expected shardapi.AuditPage
	for index := range 30 {
		l := []leader{first, second, first}[index%3]
		requireCommand(t, l, catalog.Command{Audit: &model.AuditRecord{Namespace: "a"}})
		position := model.AuditPosition{Sequence: queryCatalog(t, l, (*catalog.Catalog).GetAuditSeal), Shard: l.ShardID}
		expected.Entries = append(expected.Entries, shardapi.AuditEntry{Position: position})
	}
	expected.KeepFirst(len(expected.Entries))
	call := &shardapi.ReadAuditCall{Shards: []model.ShardID{1, 2}, Namespace: "a"}
	for call.Limit = 1; call.Limit < 20; call.Limit++ {
		call.After = expected.Entries[call.Limit/2].Position
		page := requireCall(n, shardapi.ReadAuditOfShards, call)
		require.Equal(t, expected.Entries[call.Limit/2+1:][:call.Limit], page.Entries)
	}
}

func TestAuditedChanges_leaveDiskSpaceForDeletions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.ownerDisk = diskspace.NewFixedMonitor(diskspace.MinForAuditedChanges - 1)
	l := c.startNode(1).waitForLeader(1)
	target := shardapi.Target{Name: "a/" + addRecord(t, l, model.Repository{}).String(), Audit: &model.AuditRecord{Namespace: "a"}}
	_, err := l.asRecords().UpdateRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.Equal(t, status.Overloaded, status.GetCode(err))
	_, err = l.PutIdempotencyRecord(t.Context(), &target, &shardapi.IdempotencyRecordCall{IdempotencyRecord: []byte{0}, Audit: target.Audit})
	require.Equal(t, status.Overloaded, status.GetCode(err))
	_, err = l.asRecords().DeleteRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.NoError(t, err)
	_, err = l.asRecords().RestoreRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.Equal(t, status.Overloaded, status.GetCode(err))
}
