# A revert was undone where Git aligns repeated lines differently

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the [fix for repeated lines](revert-undone-among-repeated-lines.md).
- **Symptom:** A replayed commit added a line to a text of few distinct lines. The branch reverted it and made 40 to 400 other edits. In 10 of 136 clean merging pulls the line landed again, as with 5c1499f. Padded to 5 MB, 6 of those 10 landed. That was a regression: all were refused before that fix.
- **Cause:** The trial merge computes a minimal script for the whole text, while Git runs its own variant of Myers' algorithm on one region. Among equal lines they align differently, so the hunk conflicted only in the trial, which resolved it to the branch's version.
- **Fix:** In a text above 4 MiB or 150,000 lines, a conflicting hunk counts as restored if either side needed Myers' algorithm. None of the 10 lands now, nor do two such cases of a second independent test.
- **Cost:** Such a merge is refused without a revert if the branch has edited the same or an adjacent line.
- **Open:** Smaller texts still land. The same rule would newly refuse an ordinary later edit of a landed line in any small repetitive file, and an exact answer needs Git's own heuristics. Neither was built.
- **Test:** `TestMergeBlobs_findsAnUndoneHunkThatGitAlignsDifferently`, which has the expected failure.
