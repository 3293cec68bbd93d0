# A restore called unreadable forks present

- **Found by** an independent model-run test of recovery.
- **Symptom:** After `recreate-shard`, a restore exited with 0 and left the forks that inherited from that shard unreadable.
- **Cause:** A repository with the backed-up version counted as present, whatever had happened to its ancestors.
- **Fix:** The restore asks the cluster for each inherited version, and names the forks to purge.
- **Test:** `TestRestore_namesTheForksThatInheritFromARecreatedShard`.
- **Cost:** One export for each distinct version that present forks inherit.
