# A salvage saved a purged parent without its objects

- **Found by:** an independent check of [the final commit](../design/erased-bytes.md), before its release.
- **Symptom:** from a disk without its catalog, `salvaged/ID` of a purged parent had refs but no object, so the history that its forks
  inherit was not in the backup. It showed in 4 of 4 runs if the parent had a push after the fork. Without that push, and with release 0.5, it did not.
- **Cause:** without a record, a salvage takes the newest version of a database. That is now the final one, which has no packs.
  By the code, a database ahead of its log and a history that a forced recovery has set aside had the same fault. Those two were not run.
- **Invariant:** a salvage never chooses a final version while the database has an earlier one.
- **Fix:** all three cases skip it. It has `layer.FinalTotals`, which no refs have.
- **Wrong guess:** that it is recognized by having refs although its totals count none. [Another check](../measurements/unchecked-commits-check.md) purged a fork that had deleted its only own branch, and the salvage again lacked the objects.
- **Test:** `TestSalvage_savesWhatAForkInheritsFromAPurgedParentWithoutARecord` and `TestSalvage_savesWhatAForkInheritsFromAPurgedParentWithoutOwnRefs`.
- **Cost:** one more read of a purged repository's database, or of one that was set aside.
