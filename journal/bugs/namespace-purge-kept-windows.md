# A namespace purge ended the window of a concurrent deletion

- **Found by** an independent model-run check of a recorded history.
- **Symptom:** A plain `DELETE` returned 204 while a namespace purge ran, and the restore then got 404.
- **Cause:** The fix for a purge that races with a deletion also applied to the repositories that a namespace purge had listed.
- **Fix:** Only a purge by name ends an existing window.
- **Test:** `TestFindRestorableTarget_sparesTheWindowOfARepositoryThatANamespacePurgeListed`.
- **Cost:** A repository that its agent deletes during a namespace purge stays restorable, like any earlier deletion.
