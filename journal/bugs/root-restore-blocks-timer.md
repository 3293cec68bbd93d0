# A restore by root broke the scheduled `backup delete`

- **Found by** an independent model-run check of the [restore markers](restore-beside-the-timer.md), which had caused it. No release has it.
- **Symptom:** After `sudo gitfleet backup restore` from a directory store of another user, every `delete` and `restore` of that user failed with "permission denied".
- **Cause:** The first restore created the directory `restores`, with mode 0700.
- **Invariant:** A restore leaves nothing that the store's owner cannot list or remove.
- **Fix:** The markers are in `locks`, which `create` has made. Their names match no lock.
- **Test:** `TestRestore_createsNoDirectoryInTheStore`.
- **Second case,** from a later independent check: a copy of a store can lack the empty `locks`. A restore by root then created it, and the owner's `create` failed too.
  A directory store now gives each new directory to its own owner, if it may.
- **Third case,** from [another check](../measurements/unchecked-commits-check.md): the files that root wrote stayed root's, with mode 0600. After one `create` or `salvage` by root, the owner could not read that manifest.
  The store now gives each file to its owner too. The test is now `TestDirectoryStore_Put_givesWhatItCreatesToTheOwnerOfTheStore`.
