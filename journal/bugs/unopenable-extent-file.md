# An extent file with a damaged inode was never replaced

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Its shard stayed at two copies, the node downloaded the pack repeatedly, and a drain of another replica did not finish.
- **Cause:** ext4 refuses to unlink or replace such a file with EBADMSG. Also, a read did not treat that error as damage, and the scrub skipped the file.
- **Fix:** Reads and the scrub start the replacement. Installation, retirement and the removal of a shard move the file to `blobs/quarantine`, with the directory exchange of [databases](unopenable-database.md), which is in package `durable`.
- **Tests:** `TestScrub_detectsADamagedInode` injects EBADMSG. `TestPull_replacesAnUnremovableEntry` and `TestSweep_quarantinesAnUnremovableEntry` use a directory in place of the file.
- **Cost:** The exchange blocks the node's installation of extents for one `link` and one `unlink` for each file of the shard. The damaged file stays until `fsck`.
