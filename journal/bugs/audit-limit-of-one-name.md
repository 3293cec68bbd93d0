# Forks of one name reached the audit limit after 128 KiB

- **Found by** an independent model-run test of tokens.
- **Symptom:** With 8,192 shards, a repository token that reused one name for its forks got 413 after a few hundred.
- **Cause:** Each shard allowed an equal share of the limit of 1 GiB, but a name is always in the same shard.
- **Fix:** The limit applies to the [sum of a node's replicas](../design/record-limits.md).
- **Test:** `TestAuditRecordsOfARepositoryAreBounded` now expects the whole limit in one shard, and then a refusal in another.
- **Cost:** The limit holds for each node, so a larger cluster stores more such records in all.
