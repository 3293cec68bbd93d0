# A squash or rebase from a fork always got 503 on a slow disk

**Found by:** Two independent model-run tests, of the clients and of operations, at first without any injected fault.

**Symptom:** With a sync latency of 50 ms, each of 32 merges with `squash` or `rebase` from another repository and a pack above 64 KiB got 503, on every retry. 5c1499f does the same. Nothing was applied.

**Cause:** The worker indexes the source pack while its node copies it. It then opened that pack by its extent id, to select the objects that the merge needs,
although no replica had yet synced and renamed the file. Each retry copied the pack again and lost the same race.

**Fix:** The worker first waits until its node has installed the pack. This is the only place that opens a followed extent: a push reads it only after the owner has waited for the copy.
The scripts of both tests then passed at 50 ms.

**Test:** `TestMerge_waitsForTheInstallationOfItsSourcePack`.

**Cost:** Such a merge no longer overlaps the selection with that sync, and holds its worker meanwhile. The new method 54 is between a worker and its own node, so it needs no cluster version.
