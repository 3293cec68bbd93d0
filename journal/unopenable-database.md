# A database that could not be opened was not treated as damaged

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Its repository answered 500 under a healthy status.
- **Cause:** EBADMSG and EUCLEAN did not count as damage.
- **Fix:** They do, and a failed repair starts the scan that marks the replica incomplete. This is partial: ext4 also refuses the replacement, and the replica keeps its leadership.
- **Tests:** `TestIsDamage_includesFailedChecksOfTheFileSystem`; `TestReplaceDatabase_succeedsIfTheFileSystemRefusesTheRename` is an expected failure.
- **Cost:** None.
