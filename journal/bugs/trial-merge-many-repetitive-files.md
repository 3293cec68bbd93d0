# A merging pull delayed all pushes by 1.3 s for each repetitive file

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the [fix for repeated lines](revert-undone-among-repeated-lines.md), as its regression.
- **Symptom:** A replayed commit edited 20 fixtures of 20,000 lines of 0 and 1, and the branch regenerated them. The merging pull took 27 s, and 79 s with 60 files. Pushes to other branches waited as long.
- **Cause:** The step limit of Myers' algorithm applied to each file, and nothing bounded the sum.
- **Fix:** The files of a trial merge share that limit, and count their measured steps. The case of 20 files lands in 4 s.
- **Cost:** Beyond the limit, the change of each further repetitive file counts as restored. That can refuse the merge if its author has edited such a file again.
- **Test:** `TestCompareTexts_sharesItsStepLimitAmongTheFilesOfATrialMerge`.
