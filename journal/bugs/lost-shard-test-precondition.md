# A restore test sometimes destroyed every copy of its fork

**Found by** `.ci/run` on a busy machine. `TestRestore_namesTheForksThatInheritFromARecreatedShard` then failed 7 of 112 runs.

**Cause.** The test empties three disks, two of which also hold the fork's shard, about 50 ms after it creates the fork. If the third replica has not stored the
fork by then, its name is free and the restore rightly succeeds. Surviving two destroyed disks is not promised.

**Fix.** The test waits for three full copies before the fault. Its assertions are unchanged, and it passed 160 of 160 runs.
