# `compare` reported a rename that git does not

- **Found by** an independent model-run test of the REST API.
- **Symptom:** Five similar files were replaced by five others. `compare` reported five renames, and git four. 5c1499f has this too.
- **Cause:** Git considers only the four most similar sources of each added file, and `pairSimilarFiles` considered all.
- **Fix:** It has the same limit.
- **Test:** `TestCompareConsidersFourSourcesOfARename`.
