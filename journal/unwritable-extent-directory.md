# A node that cannot store extents stays leader

- **Found by** an independent model-run test of disk faults, which made `blobs/` immutable, or failed every `fsync`.
- **Symptom:** Pushes above 1 MiB to the shards that the node leads get 503. The node stays ready and keeps its replicas, so new extents of its shards lack a third copy.
- **Cause:** The disk probe only rewrites a file of its own.
- **Status:** Open. `TestUnwritableExtentDirectory_movesTheLeadership` is an expected failure. It also asserts that the shard then survives the loss of a peer.
- **Rejected:** Counting failed pushes. An idle node would report no stall, so busy ones would take a shared fault for their own.

## The reverted fix

Every 0.6 s a node checked that `blobs/` and its subdirectories accepted new files, and synced `blobs/`. After 2.4 s of errors it was faulty, but only while every peer was healthy and each of its shards had two other live replicas. An independent model-run test of that change found two regressions:

- A faulty node is demoted in every shard, and its promotion needs both other voters. On three nodes, stopping a peer 15 s after the fault left all 5 shards without a leader, although the node became ready again. Reads and small pushes got 503, which is worse than the original bug.
- The check took a regular file with a numeric name in `blobs/` for a shard's directory, which made a healthy node faulty.

The second needs only a test of the file type. The first needs a node that gives up its leaderships and is replaced, but votes until then. The health monitor has no such state.
