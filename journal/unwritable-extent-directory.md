# A node that could not store extents stayed leader

- **Found by** an independent model-run test of disk faults, which made `blobs/` immutable, or failed every `fsync`.
- **Symptom:** Pushes above 1 MiB to the shards that the node led got 503. The node stayed ready and kept its replicas.
- **Cause:** The disk probe only rewrites a file of its own.
- **Fix:** Every 0.6 s a node checks that `blobs/` and its subdirectories accept new files, and syncs `blobs/`. After 2.4 s of errors it is faulty. A full disk is no such error. Because the node can serve all other requests, it is faulty only while every live peer answers without a stall, and each of its shards has two other live replicas. It keeps checking that, and returns to service if the fault spreads.
- **Rejected:** Counting failed pushes. An idle node would report no stall, so busy ones would take a shared fault for their own.
- **Tests:** `TestUnwritableExtentDirectory_movesTheLeadership`, `TestMonitor_extentFaultLastsOnlyWhileEveryPeerIsHealthy`.
- **Cost:** One directory sync, and one `access` call for each shard, every 0.6 s. Speed was not measured. Like any faulty node it stops voting, so the loss of a second node before the repair stops their common shards.
