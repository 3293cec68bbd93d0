# A fork with 99,000 kept tags could not be restored

**Found by:** An independent model-run test of backups.

**Symptom:** The restore of a verified backup failed with "describe no pack".

**Cause:** A tag list is an inline pack of up to 3.2 MB, and an import step refused inline packs above 3 MiB.

**Fix:** The limit for an inline pack is 4 MiB. That for row extents is unchanged.

**Test:** `TestStepCall_Validate_acceptsTheLargestTagList` derives its input from the ref limit.

**Cost:** None.
