# A merging pull restored a reverted line in a text without unique lines

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the trial merge.
- **Symptom:** The branch reverted a part of a replayed commit, in a JSON file of repeated lines, and edited two other records. The merging pull landed the line again. 5c1499f has this too. Above 4 MiB, such a merge was refused even without a revert.
- **Cause:** If a region has only frequent lines, Git's histogram algorithm falls back to that of Myers. The [trial merge](merged-original.md) gave up. It kept the branch's version of a small text, and counted the change of a large one as restored.
- **Fix:** The trial uses Myers' algorithm too. If that exceeds its steps, the change counts as restored in a text of any size. The trial agreed with Git 2.39.5 on all 1,402 clean merges of generated repetitive texts.
- **Cost:** Where Git applies the landed change a second time, to another of the equal records, the merge is now refused. That happened in 10 of 691 clean merges without a revert.
- **Open:** A merge is refused without a revert if over about 10,000 lines [changed among repeated lines](repeated-lines-refusals.md). An undone revert is worse than a refusal.
- **Regression:** The two algorithms can [align repeated lines differently](repeated-lines-aligned-differently.md).
- **Test:** `TestMergeBlobs_findsAnUndoneHunkAmongRepeatedLines`, which has the expected failure.
