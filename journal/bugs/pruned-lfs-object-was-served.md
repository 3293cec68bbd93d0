# An erased LFS file was still served

- **Found by** an independent model-run test of Git LFS, which followed "Erasing a secret".
- **Symptom:** The prune removed the pointer, and the search for its id found no holder. The repository and a later fork still served the content.
- **Cause:** A prune kept each object for 24 hours after its upload, or after an upload batch had named it.
- **Invariant:** After a prune, every visible LFS object has a reachable pointer. No push that relied on a removed object is acknowledged.
- **Fix:** A prune [removes the object and keeps its protection](../design/lfs-pointer-check.md#protections-and-a-prune). Other collections are unchanged. The procedure
  now searches for the LFS id too, because a fork between the upload and the push has the object without the pointer.
- **Cost:** A push whose upload preceded a prune is rejected, and has to be repeated.
- **Tests:** `TestLFS_pruneErasesARecentObject`, `TestHost_pruneOverridesAProtectionAndRejectsThePushThatReliesOnIt`. The model of collections now expects a prune to override protections.
