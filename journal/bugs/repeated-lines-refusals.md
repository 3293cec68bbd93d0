# Merging pulls of small repetitive texts can be refused

Superseded by [Landing by merge](../design/landing-by-merge.md).

An independent model-run test found three refusals that came with the [fix for repeated lines](revert-undone-among-repeated-lines.md). Release 5c1499f lands them. In each, the author edited the file again before the pull. They are open, and no fix was built: without that fix, most reverts in such texts are undone, which is worse.

- **A removed change:** The author reverts the restored change in a commit of its own, and is still refused. The proof of the removal needs a clean merge, which repeated lines prevent, and an approximate one could accept a change that is still there. `TestMergeTexts_findsTheRemovalOfARestoredHunkAmongRepeatedLines` has the expected failure.
- **Many changed lines:** The step limit counts lines, even in one block, so appending, deleting or sorting thousands of records exceeds it. The files of a merge [share that limit](trial-merge-many-repetitive-files.md). `TestMergeBlobs_findsAnUndoneHunkAmongRepeatedLines` has the expected failure.
- **Another alignment:** In 2 of 92 generated conflicting pulls, the trial took a hunk that Git does not take, because they [align repeated lines differently](repeated-lines-aligned-differently.md). `TestMergeBlobs_takesNoRetainedHunkThatGitAlignsDifferently` has the expected failure.
