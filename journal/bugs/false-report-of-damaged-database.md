# Lagging replicas reported databases of released repositories as damaged

- **Found by** three independent model-run tests, without an effect on clients.
- **Symptom:** `replacing a damaged repository database` was logged without a disk fault.
- **Cause:** A snapshot omits the databases that its source has released after the checkpoint. The receiver misses them until it applies those entries.
- **Fix:** A failed repair is neither logged nor counted if a replica has applied the release. The message therefore follows the repair instead of preceding it.
- **Limits:** The message still appears if another lagging replica supplies the file.
- **Test:** `TestRepairDatabase_reportsDamageUnlessALaterEntryReleasesTheRepository`. Three node replacements on a running cluster logged no such message; that run was not made without the fix.
