# Writes were admitted whose checkpoints did not fit

- **Found by** an experiment for the [disk reservations](../design/disk-reservations.md).
- **Symptom:** 48,116 repositories with one small push each left 521 MiB free on disks of 700 MiB, and none was refused. The first checkpoint then took 198 MiB, with three more shards to come.
- **Cause:** A first push takes a few hundred bytes of the log, but its database takes 16 KiB. The watermark saw only the log.
- **Invariant:** New data is admitted only if the space suffices for the databases that logged effects will create.
- **Fix:** Each catalog counts those databases. Their size is deducted from the free space for every watermark from 512 MiB up.
- **Also seen:** 40 s after their purge, the 198 MiB were still on the disk, because a busy node checkpoints only every 10 to 20 minutes. Below 1 GiB free, a purge now causes a checkpoint after 10 s.
- **Tests:** `TestNewRepositoriesLeaveSpaceForTheirDatabases`, `TestPurgeFreesTheDatabaseOnABusyFullNode`.
- **Cost:** Databases count twice while their checkpoint runs. Effects that go to existing databases are not deducted, since the log frees as much.
