# A forced recovery dropped the copies of an unfinished snapshot

- **Found by** an independent model-run test of recovery, which cut off a real catch-up.
- **Symptom:** The survivor had later versions of repositories in `repos/incoming-SHARD`. `force-recover` listed nothing, and the files were removed.
- **Cause:** Only the shard's own directory was [set aside](../design/set-aside-databases.md). Each start removed the incoming one, and so did a timer 20 s after a failed fetch.
- **Invariant:** An incoming copy is discarded only after it has been set aside, after the replica has caught up with a leader, or while a leader of the same epoch serves another snapshot.

| What discards such a copy | Now |
|---|---|
| The start of the node | Keeps it, and takes back a directory that was sealed for a catalog that was never stored |
| The timer | Waits until the replica has caught up. Until then its own directory has not seen the purges either |
| The next fetch | Sets aside first. It discards all copies of an earlier process, because a power loss may have torn them |
| A full disk | As before, in a fetch. Below 32 MiB, where no export is accepted, the fetch discards them first, unless its epoch is new |

- **Fix:** The copies get an archive of their own, `set-aside/SHARD-EPOCH-incoming`, because the replica's file of the same repository can be ahead too. A page delta is decoded to examine it, and then linked with its base, so a low disk needs room for one database.
- **Tests:** `TestSetAsideDroppedWrites_includesTheCopiesOfAnUnfinishedSnapshot`, `TestForceRecover_setsAsideTheCopiesOfAnUnfinishedSnapshot`.
- **Cost:** The copies take disk space for as long as the shard has no leader. They have no large packs, which a replica copies after its databases; a salvage then saves the newest complete version.
- **Wrong guess:** That a delta's base changes under it. Writes only append and change the header, which no delta refers to.
