# A merging pull restores a reverted change in a moved file that has a more similar copy

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** After the revert, the branch moves `src/app` to `lib/app` with two edits, and adds `lib/copy` with one. The merging pull lands and restores the change in `lib/app`. 5c1499f has this too.
- **Cause:** Git pairs equal base names first, and `findBestMatch` takes the highest score. The [trial merge](merged-original.md) restores the change in `lib/copy`. The pushed commit lacks it there, so it counts as removed.
- **Open:** No fix was attempted. The trial needs Git's pass over unique base names, with its higher threshold.
- **Test:** `TestLandingTrialMerge/basename`, expected to fail.
