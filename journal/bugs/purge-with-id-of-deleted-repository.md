# A purge with the id of a deleted repository left it restorable

- **Found by** an independent model-run test of the [header `X-Gitfleet-Repository-Id`](import-overwrote-replacement.md), which no release has.
- **Symptom:** `DELETE ?purge=true` with the id of a deleted or expired repository got 404, and a restore then succeeded.
- **Cause:** `findRestorableTarget` took every call with `Target.ID` for a namespace deletion, which keeps the windows of earlier deletions.
- **Fix:** The purge of one repository sets `ChangeCall.PurgesDeletedID`, and then ends the window of the repository with that name and id, even if others had the name later. A namespace deletion does not set it.
- **Test:** `TestPurgeWithRepositoryIDEndsOnlyThatRestoreWindow`.
- **Cost:** One optional field between nodes. An owner of 5c1499f ignores it, and still answers 404.
