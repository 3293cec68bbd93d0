# One uncommitted entry retained a node's whole log

**Found by** an independent model-run test of disk use. With two of five nodes down and one push in flight to a shard that they shared,
its owner's log kept all that other shards wrote: 158 to 197 MiB at `--checkpoint-bytes=4MiB`.

**Cause.** The log is truncated at the first entry after any group's checkpoint, and an uncommitted entry is never checkpointed.

**Fix.** Once a group has checkpointed all that it has applied, its remaining entries are appended again when they are old, or when they delay an
erasure. The originals stay until the copies are synced. The same case then left 16 MiB.

Plain rewriting was rejected: at replay an entry drops its successors, so a crash between two copies would lose an acknowledged entry.
A copy has commit index 0, and replay adopts a run of copies only when it reaches the last entry. A new record kind would have needed a cluster version.

**Tests.** `TestTruncateLog_passesAnEntryThatCannotCommit`, `TestCopyOldTails_losesNoEntryInACrashAtAnyRecord`.

**Cost.** While a shard has no majority, its tail is rewritten after the log has grown by twice `--checkpoint-bytes` plus twice the tails.
A replica whose checkpoints fail still retains the log.
