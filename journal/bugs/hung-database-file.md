# One hung database file blocked its repository

What this entry leaves open has since been [fixed](../design/failing-disks.md), and its probes and their tests are replaced.

- **Found by** a review of the documents, and reproduced on three nodes by replacing the owner's database with a FIFO.
- **Symptom:** Clones through all three nodes had no answer after 70 s. The owner stayed live and kept the shard. A FIFO in place of a pack failed no clone.
- **Cause:** The disk probe uses a file of its own, and a worker answers pings while one of its threads is blocked.
- **Fix:** A timeout of the call cannot tell a blocked file from a long queue. So when a call has run for a second, the node reads that repository's database itself. The wait for one block is a [stall](../design/node-health.md), which makes the node faulty and moves its leaderships.
- **What failed:** The first fix missed the prefetch of a parent's database, so its forks still waited. An independent model-run test of the fix found that.
- **Tests:** `TestHungDatabase_isReadFromAnotherReplica`, `TestHungDatabase_doesNotBlockAFork`, `TestFileProbe_measuresTheWaitForEachBlock`.
- **Cost:** One file takes the whole node out of service until its read returns, so stopping a second node of three then stops every repository. Each call has a timer, and slow calls cause reads of up to 25 MiB/s. Speed was not measured.
- **Open:** The probe only reads, so it misses a file whose writes alone hang: `TestFileProbe_stallsOnAFileWhoseWritesHang`. A sync in the probe was considered and not built. It would wait for all unwritten pages at once, so a large database on a busy disk could make a healthy node faulty. It would also miss temporary files, packs and the log.
