package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestTruncateLog_passesAnEntryThatCannotCommit(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.blockLinks(leader, second, third)
	g.blockLinks(second, third)
	leader.proposeValue("uncommitted")
	leader.node.config.CheckpointBytes = 256
	entryEnd := leader.disk.endOffset
	for leader.disk.endOffset < entryEnd+2*retentionFactor*leader.node.config.CheckpointBytes {
		leader.log.writeState() // These records stand for the writes of other shards.
	}
	g.runTicks(2 * checkpointTicks)
	require.GreaterOrEqual(t, leader.disk.records[0].location.Offset, entryEnd)

	leader.restartWithDisk(leader.copyDisk())
	g.unblockLinks()
	g.blockLinks(second, third)
	g.runUntil(func() bool { return slices.Equal(second.values, []string{"uncommitted"}) })
}

func TestCopyOldTails_losesNoEntryInACrashAtAnyRecord(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	leader.runCheckpoint().requireSuccess()
	g.blockLinks(leader, second, third)
	values := []string{"first", "second", "third"}
	for _, value := range values {
		leader.proposeValue(value)
	}
	last, original := leader.log.getLast(), leader.copyDisk()
	leader.isSyncPaused, leader.node.compaction.erasure.checkpointOffset = true, original.endOffset
	for range 3 {
		leader.node.truncateLog()
	}
	require.GreaterOrEqual(t, leader.listTail()[0].location.Offset, original.endOffset)
	records := leader.disk.records
	copyStart := slices.IndexFunc(records, func(record testRecord) bool { return record.location.Offset >= original.endOffset })
	for count := copyStart; count <= len(records); count++ {
		leader.restartWithDisk(testDisk{slices.Clone(records[:count]), records[count-1].location.GetEnd(), original.checkpoint})
		leader.isSyncPaused = false
		for range 2 { // The second restart replays what the truncation has left.
			g.runTicks(longTicks, leader)
			require.Equal(t, last, leader.log.getLast(), "%d records", count)
			for index, entry := range leader.listTail() {
				data, err := ReadEntryData(leader, entry.location)
				require.NoError(t, err)
				require.Equal(t, values[index], string(data))
			}
			leader.restartWithDisk(leader.copyDisk())
		}
	}
}

// checkpointCounter is an Application that only lists the replicas whose checkpoints have started.
type checkpointCounter struct {
	Application
	shard   model.ShardID
	started *[]model.ShardID
}

func (checkpointCounter) StartApply([]CommittedEntry)    {}
func (checkpointCounter) SetLeader(model.NodeID, uint64) {}
func (c checkpointCounter) StartCheckpoint(Position)     { *c.started = append(*c.started, c.shard) }

func TestScheduleCheckpoints_batchesThemOnlyOnANodeThatIsNotBusy(t *testing.T) {
	const groupCount = checkpointTicks / 10
	for busyEntryCount, expectedPeak := range []int{groupCount * checkpointBatchTicks / checkpointTicks, 1} {
		n := startGroup(t, 1).nodes[0]
		n.node.StopReplica(n.Replica)
		n.node.config.BusyEntryCount = busyEntryCount
		var started []model.ShardID
		for shard := testShard + 1; shard <= testShard+groupCount; shard++ {
			n.node.OpenReplica(shard, checkpointCounter{shard: shard, started: &started}, Position{}, []model.NodeID{n.id})
		}
		var counts []int
		for range checkpointTicks / 2 {
			n.node.tickEntryCount, n.node.lastEntryTick, started = 1, n.node.now, nil
			n.node.Tick()
			for index := 0; index < len(started); index++ { // A report can start the next one.
				n.node.replicasByShard[started[index]].ReportCheckpoint(nil)
			}
			counts = append(counts, len(started))
		}
		require.Equal(t, expectedPeak, slices.Max(counts[len(counts)-10*checkpointBatchTicks:]), "BusyEntryCount %d", busyEntryCount)
	}
}
