# A reverted change landed again after 10,000 commits that were not replayed

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found** while writing the [check for reapplied commits](reapplied-commit.md), and repeated with real git.
- **Cause:** The bound that ends the search in imported history also counted the commits that followed the copy.
- **Fix:** It counts only commits whose time precedes any possible copy: a day before the author time, or 2026. An old author date therefore reads no older history. No ordinary landing is refused.
- **Tests:** `TestHost_Prepare_refusesAReappliedCommitAfterManyRecentCommits`, and `TestHost_Prepare_resumesAnInterruptedSearchForCopies` for the checkpoints.
- **Cost:** An actor without a filter reads all those commits. With 60,000, the slowest of 100 forks took 2.1 s instead of 0.8 s. With 150,000, the first six landings took 1.4 to 3.5 s, because the shared worker advances by checkpoints. With 400,000, each of 40 landings took over 2 s instead of 0.05 s.
- **Open:** 10,000 commits with earlier commit times still end the search (`TestHost_Prepare_keepsARevertOfAnOldLanding`).
