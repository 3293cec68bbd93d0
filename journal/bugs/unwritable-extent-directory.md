# A node that could not store extents stayed leader

What this entry leaves open has since been [fixed](../design/failing-disks.md), and its probes and their tests are replaced.

- **Found by** an independent model-run test of disk faults, which made `blobs/` immutable, or failed every `fsync`.
- **Symptom:** Pushes above 1 MiB to the shards that the node led got 503, through every node.
- **Cause:** The disk probe only rewrites a file of its own.
- **Fix:** Every 0.6 s a node checks that `blobs/` and its subdirectories accept new files, and syncs `blobs/`. From an error until eight checks in a row succeed, it hands over and
  declines leaderships as a node with a full disk does. It keeps its votes and replicas. If every node has the fault, the transfers for it are declined.
  With immutable directories on one of three or five nodes, 12 of 12 large pushes through another node succeeded, also after a peer was killed and restarted. Before, 1 or 2 got 503.
- **Tests:** `TestUnwritableExtentDirectory_movesTheLeadership`, `TestCheckDirectories_ignoresARegularFileWithTheNameOfAShard`.
- **Cost:** One directory sync, and one `access` call for each shard, every 0.6 s. Speed was not measured.
- **Open:** The node stays ready, and refuses the large pushes that it would have to spool. The first test has that expected failure. Its shards lack a third copy of new extents, and count as under-replicated.
  Readiness cannot follow the check, because a fault that all nodes share would then stop the small requests too.
- **Follow-ups:** [A handover to a full disk](failing-extent-store-yields-to-full-disk.md), [a drain that did not end](drain-of-failing-extent-store.md), and [undetected faults](undetected-extent-directory-faults.md).
- **Rejected:** Counting failed pushes. An idle node would report no stall, so busy ones would take a shared fault for their own.

## The reverted fix

A first version made such a node faulty after 2.4 s. An independent model-run test of that change found two regressions:

- A faulty node is demoted in every shard, and its promotion needs both other voters. On three nodes, stopping a peer 15 s after the fault left all 5 shards without a leader, although the node became ready again. Reads and small pushes got 503, which is worse than the original bug.
- The check took a regular file with a numeric name in `blobs/` for a shard's directory, which made a healthy node faulty.
