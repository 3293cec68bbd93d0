# The trial merge of large files let a revert be undone

Superseded by [Landing by merge](../design/landing-by-merge.md).

An independent model-run review found both cases, as regressions of the [fix for refused merges](large-file-merge-refused.md). In each, a merging pull landed a reverted line again. Release 5c1499f lands them too.

## Several renamed files

- **Cause:** Files above 4 MiB have no similarity score, so they were paired in path order, and each change was tried in the wrong file.
- **Fix:** The trial maps large files from a temporary file and computes their scores. Refusing a file with several possible sources was not enough: a less similar copy below 4 MiB still outranked the renamed file above it. A second review showed that an unrelated large file with the same base name did too, and that a plain move of two large files was refused. The scores fix both.
- **Cost:** The trial reads the candidates. With a renamed text of 110 MB, a landing took 5 s. Beyond 256 MiB of candidates or 16 MiB of their signatures, the merge is refused even without a revert. Sources count as well as targets, so an independent model-run test got that refusal after a plain move of ten changed texts of 9 MB, or two of 70 MB. Pairing a source with a target that equals its edited version would avoid the reads, but Git may pair it with a more similar file and restore the change there, so that was not built.
- **Tests:** `TestPairSimilarFiles_doesNotGuessTheSourceOfALargeFile`, `TestLandingTrialMerge/renamed`, and `TestPairSimilarFiles_limitsTheSizeOfCandidates`, which has the expected failure.

## A moved block

- **Cause:** A chunk of a condensed text weighs as one line, so the comparison took another block as moved than Git does. The hunk conflicted, and the trial resolved that to the branch's version.
- **Fix:** If chunks have several lines, a conflicting hunk counts as restored.
- **Test:** `TestMergeBlobs_findsAnUndoneHunkInAMovedBlockOfALargeText`.
- **Open:** Such merges can be refused without any revert, which `TestMergeBlobs_findsAnUndoneHunkInALargeText` has as an expected failure. An attempt counted a conflicting hunk as restored only if the branch still had its old lines between the same neighbors. It missed 3 restorations after a revert in 20,000 generated merges, where the landed change itself moved a block of repeated lines, and was dropped.
