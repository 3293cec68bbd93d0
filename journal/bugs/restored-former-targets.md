# A fork of a restored fork collected an object within its retention

- **Found by** an independent model-run review, by reading.
- **Symptom:** A fork named and dropped an old commit of its grandparent, and was restored onto its existing ancestors. On three nodes with a retention of 20 s, a new fork of it answered 404 for the commit after 8 s, once the ancestors were purged. Without the restore it answered 200.
- **Cause:** A backup has neither ref events nor `CopiedTargets`, so the restored repository reported no former target.
- **Fix:** From cluster version 4, a restore stores its time in `CopiedTargets`, and flattenings pass that on. No inherited layer expires within the retention of that time. This covers existing backups. An unknown list would never have expired in a chain that flattens daily.
- **Cost:** 16 bytes in a restored record. Forks free such ancestors up to a day later.
- **Test:** `TestSetInheritedRetention_expiresNoLayerDuringTheRetentionOfARestore`. It replaces the expected failure, which asked for an unknown list.
