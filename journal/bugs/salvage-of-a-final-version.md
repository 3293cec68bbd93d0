# A salvage saved a purged parent without its objects

- **Found by:** an independent check of [the final commit](../design/erased-bytes.md), before its release.
- **Symptom:** from a disk without its catalog, `salvaged/ID` of a purged parent had refs but no object, so the history that its forks
  inherit was not in the backup. It showed in 4 of 4 runs if the parent had a push after the fork. Without that push, and with release 0.5, it did not.
- **Cause:** without a record, a salvage takes the newest version of a database. That is now the final one, which has no packs.
  By the code, a database ahead of its log and a history that a forced recovery has set aside had the same fault. Those two were not run.
- **Invariant:** a salvage never chooses a final version while the database has an earlier one.
- **Fix:** all three cases skip it. It is the only version that has refs although its totals count none, so no format changes.
- **Test:** `TestSalvage_savesWhatAForkInheritsFromAPurgedParentWithoutARecord`.
- **Cost:** one more read of a purged repository's database, or of one that was set aside.
