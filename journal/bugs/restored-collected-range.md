# A restored database kept a pruned secret

- **Found by** an independent model-run test of backups.
- **Symptom:** The bytes stayed on every replica after the last retaining fork was purged.
- **Cause:** The import step after a collected version still had its pack, but lay outside the translated range of collected versions.
- **Fix:** The range extends to the next completely imported version.
- **Tests:** `TestTranslateRange_includesTheImportStepsAfterACollectedVersion`.
- **Cost:** None.
