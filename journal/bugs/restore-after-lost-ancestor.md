# A restore called unreadable forks present

- **Found by** an independent model-run test of recovery.
- **Symptom:** After `recreate-shard`, a restore exited with 0 and left the forks that inherited from that shard unreadable.
- **Cause:** A repository with the backed-up version counted as present, whatever had happened to its ancestors.
- **Fix:** The restore asks the cluster for each inherited version, and names the forks to purge.
- **What failed:** In the first fix, one unavailable ancestor ended the whole restore. It now fails only its forks. It also named forks that had just copied a released ancestor, so the record is read again.
- **Tests:** `TestRestore_continuesAfterAnUnavailableOrUnnamedAncestor`, `TestRestore_namesTheForksThatInheritFromARecreatedShard`.
- **Cost:** One export for each distinct version that present forks inherit.
