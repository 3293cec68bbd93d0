# A merge of a large file was refused although nothing was reverted

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** A replayed commit changed a file above 4 MiB, and the branch changed it again. Two kinds of merge were then refused as reapplying an undone change: one that regenerates a binary, and a clean merge with a sibling branch that has its own copy of the commit and a later edit of the text. 5c1499f accepts both.
- **Cause:** A regression of the [fix for large texts](revert-undone-in-unmergeable-file.md). `mergeBlobs` did not read a large blob, so a binary counted as a text. It then took the whole version of the other side as restored.
- **Fix:** The trial reads the first 8,000 bytes to recognize a binary. It maps a text from a temporary file, replaces each run of lines that all three versions share by one hash, and merges the rest line by line. The result equalled that of the whole texts in 10,000 generated merges.
- **Cost:** The trial reads all three versions. On three nodes with `--cgroup=on`, such a landing took 0.6 s with a text of 6 MB, and 17 s with one of 110 MB, upload included. No worker was killed.
- **Open:** The change still counts as restored above 128 MiB, or if the changed regions exceed 150,000 lines or the steps of a comparison, as 35,000 evenly spaced edits do. An exact answer needs memory for every line, and an undone revert is worse than a refusal.
- **Regressions:** The first form of this fix [let two kinds of revert be undone](large-file-trial-undoes-revert.md).
- **Tests:** `TestLandingTrialMerge/binary` and `/sibling`, `TestCondenseTexts_preservesTheResultOfATrialMerge`, and `TestMergeBlobs_findsAnUndoneHunkInALargeText`, which has the expected failure.
