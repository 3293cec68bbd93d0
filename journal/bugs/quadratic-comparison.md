# `compare` was quadratic for two edited lines

- **Found by** an independent model-run test of content reads. It was a regression from [exact line counts](frequent-lines.md).
- **Symptom:** `repo diff --stat` exceeded the client's 20 s for 50 files of 149,000 lines, each edited at both ends.
- **Cause:** Counting was quadratic between the first and the last change, and a page ended only by bytes read.
- **Fix:** Myers' algorithm runs first, for at most an eighth of the quadratic algorithm's steps. The work of both counts towards the page's limit. The command took 2.1 s.
- **Test:** `TestComparisonPageEndsByCountingWork`.
- **Cost:** An eighth more steps for a rewritten file, and more pages.
