# Cluster operations ignored their idempotency key

An independent model-run test of the REST API drained a node, removed it, started it again and repeated the drain with its key. The
node was drained again. Removal, forced recovery and recreation did not read the key either.

A record in a data shard would be unavailable just when these operations are needed. From cluster version 4 the placement map has
the records, so every node also has them in its cache. The key is private to the node or shard in the path.

Tests: `TestDrainAndRemove_areNotRepeatedAfterTheNodeHasReturned`, `TestForceRecover_isNotRepeatedWithItsKey` and
`TestRequests_expireAndReachEveryCachedMap`.

Cost: one more version of the map for each keyed operation.

The recovery of a data shard also succeeds while shard 0 has no leader, and at first left no record. The node now stores a pending record beside its
cached map. Nodes exchange those with their maps, and pass them to the next leader. Without a leader, a keyed operation first asks up to 16 members,
which takes 3 s if one is silent. The test is `TestForceRecover_isReplayedAfterASuccessWhileShard0HadNoLeader`.
