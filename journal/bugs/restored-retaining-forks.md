# A restore hid the forks that retain pruned objects

An independent model-run test of backups found three cases in which `retaining_forks` was 0 after a restore, while a fork served the secret. Release 5c1499f has them too.

## Forks without a layer of their parent

- **Symptom:** The fork had been flattened, or had preceded its parent's first write.
- **Cause:** A backup does not record which version such a fork pinned. The restore gave it the parent's current version, which follows every collection.
- **Fix:** Version 0 of the restored parent represents its collected versions, and such a fork pins that too.
- **Tests:** `TestRestore_countsAFlattenedForkThatRetainsPrunedObjects` and `TestRestore_countsARetainingForkThatPrecededTheFirstWriteOfItsParent`.
- **Cost:** Such a parent can count too many forks: those that flattened it after its collections.
- **Regression:** An independent model-run review found that the range then covered every older fork. It now has a gap after version 0, which needs cluster version 4 (`TestRestore_doesNotCountAForkThatPrecededThePrunedCommit`).

## A backup that overlapped a prune

- **Symptom:** The backup had the parent from before the prune, and a fork from after it. A second prune of the restored parent counted no fork.
- **Cause:** The restored versions have the secret, lack it, and have it again. `findFirstSeqWithGarbage` is a binary search, which assumes that an object stays once it was added.
- **Fix:** The search visits each pinned version up to `Origin.Restored.Seq`. Marking those versions as collected in the restore would report retaining forks without any prune.
- **Test:** `TestRestore_countsTheRetainingForkOfABackupThatOverlappedAPrune`.
- **Cost:** A collection of a restored repository loads up to one layer for each of those versions. It was not measured. The fork from after the first prune is counted too.

## A flattened descendant of deleted forks

- **Symptom:** An independent model-run review restored a chain whose intermediate forks were deleted. A prune of the ancestor counted no fork, while the last one served the secret. Release 5c1499f does the same.
- **Cause:** A restore pins the layers of a lineage and the parent. The flattening removed the ancestor's layer, and the deleted parent has no record that leads to it.
- **Fix:** From cluster version 4, a backup follows the pins of deleted ancestors, and records the live ones. The restore pins those of which the restored fork has no layer, like a flattened parent.
- **Cost:** One call of a backup for each distinct parent or pinned ancestor. Earlier backups lack the link, and nothing in them can supply it (`TestRestore_knownIssueOmitsAFlattenedDescendantInABackupOfAnEarlierRelease`).
- **Tests:** `TestRestore_countsAGrandchildWithACopyOfItsLiveRoot` and `TestRestore_countsAFlattenedDescendantOfDeletedForks`.
