# One low disk ended the restore windows of its shards

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** Restores answered 404 after one of four nodes had 1.9 GiB free.
- **Cause:** Windows ended below 2 GiB, but replicas move away only below 1 GiB.
- **Fix:** Caches are evicted below 2 GiB, replicas move below 1 GiB, and windows end below 768 MiB. A disk that gets there before its replicas have moved still ends them.
- **Tests:** `TestMonitor_restoreWindowsEndAfterReplicasMoveAndBeforeWritesFail`.
- **Cost:** Between 768 MiB and 1 GiB, a full cluster refuses large pushes and keeps its deleted repositories.
