# The scheduled backup broke a running or interrupted restore

**Found by** an independent model-run test of the operator's tools. `delete --keep` freed the backup that a restore was reading, which was the last copy. After a killed restore, `create` saved the half-restored cluster,
and the repeated command took that backup and exited with 0 for 5 of 30 repositories. Also, a restore counted a repository as present that had been restored earlier and then overwritten.

**Cause.** Nothing in the store recorded a restore. "Present" only tested where a repository had come from.

**Invariant.** From its start until it finishes or has been idle for 7 days, a restore keeps its backup, and the same command on the same cluster continues it.

**Fix.** A restore writes and renews a marker, and then reads the manifest. `delete` lists the markers before and after it deletes manifests, puts one back if a restore has just begun, and only then frees bundles.
A lock was rejected: a restore would wait for the hours that `delete` verifies, and a killed one would be unprotected. The marker's key includes the cluster id, or an abandoned drill would select an old backup for a real restore.
A restored repository counts as present only if it has had no push, or its last one is later than the first run of this restore. Its version would not tell, because compaction changes that.

**Tests.** `TestRestore_continuesItsBackupAfterANewerOne`, `TestDelete_keepsTheBackupOfARestoreThatStartsMeanwhile`, `TestDelete_removesTheBackupOfAnAbandonedRestore` and `TestRestore_namesARepositoryThatWasWrittenAfterAnEarlierRestore`.

## Without write access

Such a restore cannot write a marker. In a directory, it now takes a shared `flock` on the manifest before it reads that, and `delete` holds an exclusive one while it removes a manifest.
`TestDelete_keepsTheBackupOfARestoreWithoutWriteAccessToADirectory` shows it. The lock ends with its process, so it does not protect an interrupted restore. NFS was not tested.

A bucket has no fix. Reads leave no trace in it, so `delete` sees the same store with and without the restore, and must act alike in both.
It could only wait for 7 days in every case, but then `delete` would neither erase a secret nor free a full store. The target cluster cannot tell it either, because a store does not know into which clusters it is restored.
The restore warns, names each repository that it could not read, and exits with 1.

