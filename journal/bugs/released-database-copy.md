# A repair could leave the database of a deleted repository

- **Found by** reading the code for the cause of the file that [seed 2316](../measurements/test-results.md) left. That run is not reproduced, so its cause may be another.
- **Symptom:** A replica kept the database of a released repository until its next snapshot.
- **Cause:** Only the first checkpoint after the release removes the file. A repair that had begun earlier could then rename its copy into
  place. A replica that writes logged effects in order to serve a copy could create the file too.
- **Fix:** Both remove the file afterwards if the repository has been released.
- **Test:** `TestRepairDatabase_keepsNoCopyOfARepositoryThatWasReleasedMeanwhile`. The serving replica has no test.
- **Cost:** None.
