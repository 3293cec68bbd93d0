# A catalog write on a full disk ended the node

**Found by** a reading of [full-disks.md](../design/full-disks.md), and reproduced by injecting ENOSPC under Pebble.

**Cause.** Pebble treats a failed write of its log or manifest as fatal. The check for 32 MiB precedes the write, so a disk can fill in between.

**Fix.** Once the catalog is open, creations, writes and renames that fail with ENOSPC or EDQUOT are repeated every 100 ms. The checkpoint
waits, and reads continue. A reserve file was rejected, because whatever fills the disk can take the released space too.

Other errors and failed syncs still end the process: after them the content of the file is unknown, and the other replicas take over.

**Test.** `TestShard_Write_outlastsFullDisk`.

**Cost.** A replica with a waiting checkpoint cannot be removed until some space is free.
