package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestTruncateLog_passesAnEntryThatCannotCommit(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.blockLinks(leader, second, third)
	leader.proposeValue("uncommitted")
	leader.node.config.CheckpointBytes = 256
	entryEnd := leader.disk.endOffset
	for leader.disk.endOffset < entryEnd+2*retentionFactor*leader.node.config.CheckpointBytes {
		leader.log.writeState() // These records stand for the writes of other shards.
	}
	g.runTicks(2 * checkpointTicks)
	knownbug.ExpectFailure(t, "a shard without a majority stops the truncation of the log", func(t require.TestingT) {
		require.GreaterOrEqual(t, leader.disk.records[0].location.Offset, entryEnd)
	})
}
