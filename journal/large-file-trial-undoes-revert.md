# The trial merge of large files let a revert be undone

An independent model-run review found both cases, as regressions of the [fix for refused merges](large-file-merge-refused.md). In each, a merging pull landed a reverted line again. Release 5c1499f lands them too.

## Several renamed files

- **Cause:** Files above 4 MiB have no similarity score, so they were paired in path order, and each change was tried in the wrong file.
- **Fix:** A large file with several possible sources refuses the merge.
- **Test:** `TestPairSimilarFiles_doesNotGuessTheSourceOfALargeFile`.

## A moved block

- **Cause:** A chunk of a condensed text weighs as one line, so the comparison took another block as moved than Git does. The hunk conflicted, and the trial resolved that to the branch's version.
- **Fix:** If chunks have several lines, a conflicting hunk counts as restored.
- **Test:** `TestMergeBlobs_findsAnUndoneHunkInAMovedBlockOfALargeText`.

**Cost:** Such merges can be refused without any revert. The README lists that.
