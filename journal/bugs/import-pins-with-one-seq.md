# A restore pinned only one of two versions with the same sequence number

**Found by:** An independent model-run test of backups.

**Symptom:** After a forced recovery, 6 of 13 repositories of a verified backup failed with "a layer was released during the restore".

**Cause:** The pins of an import were keyed by the sequence number of the source, which a forced recovery can repeat.

**Fix:** From cluster version 4, the key of the second version also has its effect id.

**Test:** `TestImport_pinsTwoVersionsThatHaveOneSeq`.

**Cost:** At cluster version 3 the command still needs a repetition.
