package owner

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/router"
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

// sealAuditLog sends the calls with which a gateway seals shard up to sequence.
func (n *testNode) sealAuditLog(shard model.ShardID, sequence uint64) {
	call := newReadAuditCall(sequence)
	if call.Shards[0], call.IsPublished = shard, n.Config.Directory.GetClusterVersion() >= model.ClusterVersion6; call.IsPublished {
		require.NoError(n.t, getError(router.Call(n.t.Context(), n.Router, shardapi.PublishAuditSeal, &shardapi.AuditSeal{Sequence: sequence})))
	}
	requireCall(n, shardapi.ReadAudit, call)
}

func getAuditReservation(c *catalog.Catalog) uint64 {
	return max(c.GetAuditReservation(), c.GetPublishedAuditReservation())
}

// addRecordToShard returns the sequence number of a new record of the shard of l.
func addRecordToShard(t *testing.T, l leader) uint64 {
	requireCommand(t, l, catalog.Command{Audit: &model.AuditRecord{Namespace: "a"}})
	return queryCatalog(t, l, (*catalog.Catalog).GetAuditSeal)
}

// auditNodes are the voters of shard 2. The published seal is in shard 1.
type auditNodes struct{ owner, follower *testNode }

func startAuditNodes(t *testing.T, isAtMinVersion bool) (*testCluster, *auditNodes) {
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{1, 2})
	c.isAtMinVersion.Store(isAtMinVersion)
	nodes := &auditNodes{follower: c.startNode(1), owner: c.startNode(2)}
	nodes.follower.waitForLeader(1)
	return c, nodes
}

// changeLeader returns the leader of shard 2 in a new term.
func (nodes *auditNodes) changeLeader() (*testNode, leader) {
	former, next := nodes.owner, nodes.follower
	nodes.owner, nodes.follower = next, former
	waitUntil(next.t, func() bool {
		return former.host.GetGroup(2).TransferLeadership(next.t.Context(), next.network.Self()) == nil
	})
	return next, next.waitForLeader(2)
}

func TestReadAudit_sealsWithoutALogEntryAndBindsTheNextLeader(t *testing.T) {
	t.Parallel()
	for _, isAtMinVersion := range []bool{false, true} {
		c, nodes := startAuditNodes(t, isAtMinVersion)
		n, l := nodes.changeLeader()
		n.sealAuditLog(2, 1)
		reservation := queryCatalog(t, l, getAuditReservation)
		require.Greater(t, reservation, getFutureSequence(0))

		n.sealAuditLog(2, reservation-1000)
		require.EqualValues(t, 1, queryCatalog(t, l, (*catalog.Catalog).GetAuditSeal), "the read has committed a seal")
		require.Greater(t, addRecordToShard(t, l), reservation-1000)

		n.sealAuditLog(2, reservation)
		c.isAtMinVersion.Store(false)
		n, l = nodes.changeLeader()
		require.Greater(t, addRecordToShard(t, l), reservation)

		beyondReservation := getFutureSequence(time.Hour)
		n.sealAuditLog(2, beyondReservation)
		_, l = nodes.changeLeader()
		require.Greater(t, addRecordToShard(t, l), beyondReservation)
	}
}

func TestReadAudit_withoutAPublishedSealBindsTheNextLeader(t *testing.T) {
	t.Parallel()
	_, nodes := startAuditNodes(t, false)
	n, l := nodes.changeLeader()
	n.sealAuditLog(2, 1)
	call := newReadAuditCall(queryCatalog(t, l, getAuditReservation))
	call.Shards[0] = 2
	requireCall(n, shardapi.ReadAudit, call)
	_, l = nodes.changeLeader()
	require.Greater(t, addRecordToShard(t, l), call.Until.Sequence)
}

func TestAuditRecord_ofANewLeaderHasTheSequenceNumberOfItsTime(t *testing.T) {
	t.Parallel()
	_, nodes := startAuditNodes(t, false)
	n, l := nodes.changeLeader()
	addRecordToShard(t, l)
	page, err := n.Router.ReadAuditLog(t.Context(), shardapi.ReadAuditCall{Namespace: "a", Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	requireCommand(t, l, catalog.Command{ReserveAudit: getFutureSequence(time.Hour)}) // It outlasts a slow change of leader.
	_, l = nodes.changeLeader()
	sequence := addRecordToShard(t, l)
	require.Greater(t, sequence, page.Entries[0].Position.Sequence)
	require.Less(t, sequence, getFutureSequence(time.Second))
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
	reservation := queryCatalog(t, l, getAuditReservation)
	holdsRecord.Store(true)
	var proposal sync.WaitGroup
	proposal.Go(func() { _, _ = l.Propose(&catalog.Command{Audit: &model.AuditRecord{Namespace: "a"}}) })
	<-isHeld
	call := newReadAuditCall(reservation)
	call.IsPublished = true // Publishing it would seal this shard by a log entry.
	_, err := callNode(n, shardapi.ReadAudit, call)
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
	c.retention = time.Hour
	l := c.startNode(1).waitForLeader(1)
	target := shardapi.Target{Name: "a/" + addRecord(t, l, model.Repository{}).String(), Audit: &model.AuditRecord{Namespace: "a"}}
	_, err := l.asRecords().UpdateRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.Equal(t, status.Overloaded, status.GetCode(err))
	_, err = l.PutIdempotencyRecord(t.Context(), &target, &shardapi.IdempotencyRecordCall{IdempotencyRecord: []byte{0}, Audit: target.Audit})
	require.Equal(t, status.Overloaded, status.GetCode(err))
	_, err = l.asRecords().DeleteRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.NoError(t, err)
	_, err = l.asRecords().RestoreRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.NoError(t, err)
}
