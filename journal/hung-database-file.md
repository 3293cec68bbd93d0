# One hung database file blocks its repository

- **Found by** a review of the documents, and reproduced on three nodes by replacing the owner's database with a FIFO.
- **Symptom:** Clones through all three nodes had no answer after 70 s. The owner stayed live and kept the shard. A FIFO in place of a pack failed no clone.
- **Cause:** The disk probe uses a file of its own, and a worker answers pings while one of its threads is blocked.
- **Open.** No fix was built. A timeout of the call cannot tell a blocked file from a long queue. The node and its workers would have to
  measure each operation on a database, also within SQLite, and report the oldest as a stall.
- **Test:** `TestHungDatabase_isReadFromAnotherReplica` is allowed to fail. It passes without the FIFO.
