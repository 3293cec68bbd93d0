package push

import (
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
)

// listAppliedWrites returns the progress of those writes of batch that command applies. Its attempts are in the order of batch.
func listAppliedWrites(batch []*QueuedWrite, command *catalog.Command) (writes []*kernel.WriteProgress) {
	attempts := command.Attempts
	for _, write := range batch {
		switch {
		case write.Call != nil && len(attempts) > 0 && attempts[0] == write.Call.Attempt:
			writes, attempts = append(writes, write.progress...), attempts[1:]
		case write.requester != nil && command.Commit.Effect.Change.Collection != nil:
			writes = append(writes, write.progress...)
		}
	}
	return writes
}
