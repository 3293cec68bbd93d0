# A database that could not be opened was not treated as damaged

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Its repository answered 500 under a healthy status.
- **Cause:** EBADMSG and EUCLEAN did not count as damage.
- **Fix:** They do, and a failed repair starts the scan that marks the replica incomplete. That was not enough, because ext4 can neither unlink nor replace such a file. It can rename the directory, so the replica hard-links its other databases into a new one and exchanges the two. Purges do the same, and the removal of a replica renames its directory. Giving up leadership instead would have left the checkpoints failing and the log growing.
- **Tests:** `TestIsDamage_includesFailedChecksOfTheFileSystem`; `TestReplaceDatabase_succeedsIfTheFileSystemRefusesTheRename` uses a directory in place of the file.
- **Cost:** The exchange blocks the shard's checkpoints for one `link` a database. The damaged file stays until `fsck`.
