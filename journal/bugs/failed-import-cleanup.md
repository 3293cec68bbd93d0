# A failed import hid a deleted repository

- **Found by** an independent model-run test of the command line.
- **Symptom:** After a failed import, `repo restore` returned the import's empty repository instead of the one deleted before.
- **Cause:** The cleanup was a plain deletion, which gave the empty repository a restore window. A purge could have destroyed another client's push.
- **Fix:** The cleanup sends `DELETE ?if_unwritten=true`. From cluster version 4 the log entry checks that condition and leaves no window. Before that, the gateway checks it too, because an owner of 5c1499f ignores it, and the window stays.
- **Test:** `TestImport_survivesLostResponseAndFailsWithoutEffect`, `TestImport_changesOnlyWhatItReports`.
- **Cost:** One query parameter, and key `uw` of a command.
