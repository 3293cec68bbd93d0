# A plain removal of the only copy

A model-run test of admitted faults emptied two replicas of a shard and removed the third, stopped node. The plain `remove` succeeded,
which tells an operator that the disk can be erased. Shards without a reachable copy were exempt, so that their nodes could be replaced
before `recreate-shard`.

They now block a plain removal like any other shard that waits for the node. The forced removal no longer waits for a shard whose other
nodes are all empty or removed, because that shard cannot resume.

Cost: the procedure for a lost shard needs `--accept-data-loss` for its removals too.
Test: `TestListBlockedShards_omitsShardWithoutAnotherCopyOnlyWithConsent`.
