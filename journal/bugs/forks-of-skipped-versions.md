# A fork of a skipped version lost its packs with its parent

- **Found by** a review of [`SkipEffects`](database-ahead-of-log.md#the-catalog-advances-to-the-database), and reproduced with four processes in two of two runs.
  The survivor's directory was assembled from an older log and newer databases. Without the deletion, or with a fork from before the skipped effects, the fork stayed intact.
- **Symptom:** After `force-recover`, a fork in another shard was readable and acknowledged pushes. Half a minute after its parent was purged, every replica had removed a pack that it inherited, and clones failed.
- **Cause:** The command publishes the files of the newest version as if that version had added them, and no file that the skipped effects added and retired.
  The database still has the fork's version, so the fork passed its check and got its pin. But a pin keeps only the files that were added at or before its version.
- **Fix:** The check of an inherited version now also requires that a pin on it keeps each of its files. A fork that fails is marked like any fork of a dropped version, and refuses writes with 409.
- **Cost:** Such a fork must be replaced, although it is readable as long as its parent keeps the files. The check adds one catalog lookup for each file.
- **Test:** `TestForceRecover_refusesWritesToAForkWhoseFilesNoPinKeeps`, in which a fork of a skipped version without a new file stays writable.

| Option | Verdict |
| --- | --- |
| Publish the files from the first skipped sequence number | It would keep most such forks writable, but not those that need a retired file, so the check is needed anyway. It changes how an entry is applied, which was frozen for the release |
| One `SkipEffects` for each stored version | The catalog would drop each retired file before the forks claim their pins, and pushes could arrive between the steps |

## A skipped prune

The command also leaves `RepoState.Collected` unchanged. If a skipped effect was a collection, the next prune finds nothing to remove, and reports `retaining_forks` as 0 while an older fork has the objects.
It is open: `TestForceRecover_knownIssueForgetsASkippedPrune`. Extending `Collected` over all earlier versions in `skipEffects` would correct the count, but looks unsafe from the code. The next
checkpoint would then erase every unpinned version, also those of forks that have not yet claimed their pins again. A safe fix needs a stored mark that only the count reads.

From the code alone, a skipped first LFS upload does not turn on `require_lfs_objects` either. That was not tried.
