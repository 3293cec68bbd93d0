# A repeated restore left forks without their parent

- **Found by** an independent model-run test of restores, following the lead of another. 5c1499f does the same.
- **Symptom:** The import of a parent failed while its shard was unavailable. Its forks that inherit no layer of it were restored with a random `parent_id`, and the repeated restore exited with 0.
  `GET forks` and `retaining_forks` then omitted them, although two served a pruned secret. No ref or object was lost.
- **Cause:** A fork failed with an ancestor whose layer it needs, but took a failed parent for a deleted one. The sources of copied objects had the same mistake.
- **Fix:** A repository now fails with any ancestor, parent or source of copies whose failure is transient, so the repetition restores both.
- **Cost:** Those forks wait for the repetition, as an independent model-run test of the fix showed also for a parent that was purged before the backup, if the shard of its name fails during the restore.
  They also fail with a parent for which the cluster lacks disk space. A restore that selects such a fork by name succeeds.
- **Test:** `TestRestore_linksForksToAParentWhoseShardWasUnavailableAtFirst`.

## A parent that fails for another reason at first

That test also showed the lost link, even for forks with a layer of the parent, if the parent's name was taken at first, and for a parent that a proxy rejected with 413.
Such a failure can be permanent, and so can a bundle that is absent or damaged.

| Option | Verdict |
| --- | --- |
| Fail the forks too | Intact repositories could never be restored in bulk |
| Give the later parent the id that its forks already name | A fork with a layer names a deleted ancestor, which cannot become live again |
| **A repeated restore links the forks that it finds present** | Chosen |

The link was at first rejected, because pins, updates and the recovery of pins derive from `ParentID`. But the result is a state that a restore already produces: a fork that reads copies of
its parent's layers, and pins the parent's current version. The command `LinkFork` moves the former parent to `PinnedAncestors`. It applies only to a fork that was restored from the same
source, and whose parent is gone or is the backed-up original. It has an audit record, and is the only change that a restore makes to an existing repository.
The fork is also marked as having an unknown ancestor, so every prune of the parent still counts it as it did while it was unlinked.

Tests: `TestRestore_linksForksToAParentWhoseBackupWasDamagedAtFirst` and `TestRestore_linksForksToAParentWhoseNameWasTakenAtFirst`, which were expected failures.

## A parent that another command restores

A restore linked only the forks that it selected, so `restore team/fork` and then `restore team/base` left the fork unlisted. A restore with a selection now also reads the
backup's other records. If one is a fork of a selected repository, it lists the cluster and links what was restored from that record, under any name. A parent that is restored under another name gets no link.

Cost: such a restore reads the whole table of records, and lists every repository once if the selection has an unselected fork.
Test: `TestRestore_linksAForkThatAnotherCommandRestoredBeforeItsParent`.
