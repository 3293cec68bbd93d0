# A flipped version bit was taken for a later release

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** Repositories answered 500 although two replicas were intact.
- **Cause:** Versions up to 15 were never treated as damage.
- **Fix:** A version that is one bit away from a supported one is damage. The data directory's version already excludes files of later releases.
- **Tests:** `TestLoad_flippedVersionBitIsCorrupt`.
- **Cost:** None.
