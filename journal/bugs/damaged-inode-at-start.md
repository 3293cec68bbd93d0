# A damaged inode of a directory or temporary file stopped a node

- **Found by** an independent model-run test of disk faults, for `blobs/SHARD`. A flipped inode bit on an ext4 image reproduced it, and showed the other cases.
- **Symptom:** With `blobs/SHARD`, `blobs/tmp`, or a file in `cache` or `spill`, the node exited at each start. With `repos/SHARD`, the shard stayed at two copies.
- **Cause:** ext4 can neither open, remove nor rename such an entry.
- **Fix:** At its start, a node renames the parent, moves the intact entries back, and keeps the rest under `damaged`. It deletes nothing there, because `fsck` may recover a last copy. Temporary directories are renamed whole. All five cases then regained three copies.
- **Tests:** `TestDamagedInodes_areSetAsideAtStart`, `TestQuarantineDamagedEntries_continuesAfterACrashAndRemovesNothing`.
- **Limits:** A directory that is damaged while the node runs needs a restart. A damaged inode in `log` still prevents the start, with the remedy of [recovery](../../docs/recovery.md).
