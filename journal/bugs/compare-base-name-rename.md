# `compare` reported another rename than git

- **Found by** an independent model-run test of the REST API.
- **Symptom:** A 55% similar file with the same base name was preferred to a 99% similar one, so the line counts differed from git's.
- **Cause:** Equal base names were paired first, from 50%. Git requires 75% and a name that is unique on both sides.
- **Fix:** That step has Git's conditions. The former step runs last, where it matters only beyond the limits of the full search.
- **Test:** `TestComparePairsBaseNamesLikeGit`.
