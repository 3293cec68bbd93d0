# Deleted ancestors that were never freed

Independent model-run tests of forks and of backups found four cases. In each, the review ended without leaving a task.

| Case | Cause | Fix |
| --- | --- | --- |
| The fork had deleted an inherited branch long before | Without a mark, every inherited ref is a root | A review sets a mark, also after a failure |
| The fork was in its restore window | Only a live fork copies | A restore requests a review |
| Ten forks had merged twelve times | Update pins counted as forks | Count forks |
| A restored fork had a copy of its live parent | Pins were released only if the parent was deleted | Release any deleted ancestor |

The first three need cluster version 4. The tests are `TestGC_freesADeletedAncestorInEveryOrderOfEvents`,
`TestDelete_reviewsAnAncestorWhoseFewForksHaveManyPins` and `TestRestore_countsARestoredForkAndFreesItsCopyOfTheParent`.
