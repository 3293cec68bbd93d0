# An edited, reverted insertion landed again

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** An inserted line was landed and reverted. Its author edited it, deleted the next line, pulled with `--no-rebase`, and landed it again.
- **Cause:** `hasAppliedHunk` compared numbers of lines, so the deleted line cancelled the inserted one. That comparison replaced one that [refused the documented remedy](removed-change-refused.md).
- **Fix:** A new line counts as the edited insertion if it has half of that line's trigrams, and a smaller share of those of the missing neighbor. In 16,995 generated cases on lines of the Go and Python libraries, 16,004 are now detected, instead of 1.
- **Cost:** A commit that removes the restored insertion and edits the next line was refused in 89 of 16,995 such cases, instead of 1. Removing it in a commit of its own works.
- **Open:** An edit that keeps less of the line, or is as similar to its neighbor. The same three versions result from removing the insertion and editing the neighbor, which must land.
- **Tests:** `TestLandingTrialMerge/insertion`, and `TestMergeTexts_distinguishesAnEditedInsertionFromAnEditedNeighbor`, which has the expected failure.
