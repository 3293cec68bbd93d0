# A merging pull restored a reverted change in a moved file that has a more similar copy

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** After the revert, the branch moved `src/app` to `lib/app` with two edits, and added `lib/copy` with one. The merging pull landed and restored the change in `lib/app`. 5c1499f has this too.
- **Cause:** Git pairs equal base names first, and the [trial merge](merged-original.md) took the highest score. It restored the change in `lib/copy`. The pushed commit lacks it there, so it counted as removed. Git also ignores deleted files that the author has not changed, and breaks ties in its own order.
- **Fix:** The trial has Git's three passes: equal files, unique base names from 75%, and the best scores among the files that the author has changed. In a tie it restores the change in each candidate, which is harmless where the pushed commit lacks it.
- **Measured** against the merges of Git 2.39.5, on generated histories that move, copy and edit nearly equal files:

  | | Histories | Restorations missed | Other merges refused |
  |---|---|---|---|
  | Before | 10,000 | 882 of 5,287 | 2 of 3,180 |
  | After | 20,000 | 68 of 10,522 | 0 of 6,380 |

- **Cost:** If Git applies the landed change to a stale copy of the file, the merge is refused even without a revert. That now holds in more cases, because the trial finds the same copy.
- **Open:** Among files with equal content, Git's choice follows the order of its traversal, which is not that of the paths. 65 of those 68 histories have such files. Among repeated base names it guesses a directory, which can also change the pair of another file. Neither is imitated. Restoring the change in a file that Git may have paired with another edited one would refuse ordinary merges.
- **Tests:** `TestLandingTrialMerge/basename`, and `TestCheckParents_refusesTheMergesInWhichGitRestoresAChangeInAMovedFile`, which has the expected failure.
