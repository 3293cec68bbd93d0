# One wrong response of a bucket made `backup delete` destroy kept backups

**Found by:** Independent model-run tests of backups and of the REST API, on mock S3 servers.

**Symptom:** An unsorted listing made `--keep 1` delete the newest backups. A proxy's 404 for a manifest, or its 200 in place of a listing,
made it remove the data of kept backups. By reading, so did one backup from a clock that was ahead.

**Cause:** The code relied on the server's order, took every 404 for absence, and the SDK decodes a foreign body as an empty listing.
Deletion then treated missing information as proof that a bundle was unused.

**Fix:** Listings are sorted and must have `IsTruncated`. Only `NoSuchKey` means absence. `delete` lists the manifests again before it
deletes any, and before it removes bundles, and stops on a difference. A new id sorts after all existing ones. A manifest is read back after
its upload.

**Test:** `objectstore/s3_test.go`, `TestDelete_freesNoNeededBundleAfterOneFalseAbsence` and
`TestCreate_sortsAfterABackupWhoseClockWasAhead`.

**Cost:** Two more listings for each deletion.
