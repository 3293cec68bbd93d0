# Idle cache files filled a low disk

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Clones through a ready node broke in mid-stream.
- **Cause:** Eviction considered only the configured size.
- **Fix:** Below 2 GiB free, the cache evicts the shortage. Files that are being read can still fill the disk.
- **Tests:** `TestCache_evictsUnusedFilesFromALowDisk`.
- **Cost:** A node with a low disk fetches chunks again.
