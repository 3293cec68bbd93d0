# A replica with a low disk repeated its snapshot without end

- **Found by** an independent model-run test of the recovery fixes. No release had it.
- **Symptom:** A node with 640 MiB free and 240 MB of databases missed 20 pushes to each of 24 repositories. It failed 31 transfers in 70 s and did not become ready.
- **Cause:** c0a64cf kept both copies of a database that was 16 or more versions behind. They took the disk below 512 MiB, so the transfer failed, and the next one removed the copies.
- **Fix:** That part of c0a64cf is undone: below 1 GiB free, each copy replaces the local file at once. The same node catches up in 6 s.
- **Rejected:** Replacing the files only after a transfer has failed for space. The second copies would first take the disk below the watermarks of restore windows and writes, which affects the node's other shards.
- **Later:** [Page deltas](interrupted-snapshots.md#below-1-gib-free) keep the local versions without second copies.
- **Tests:** `TestCopyDatabases_keepsNoSecondCopyOfAPrunedDatabaseAtMinForWrites` and `TestCopyDatabases_keepsNoSecondCopyOnALowDisk`. The latter had missed the bug because its repository was not in the catalog.
