# The first landing in every fork read a day of replayed commits

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the [check for reapplied commits](reapplied-commit.md).
- **Cause:** Each actor began with an empty filter.
- **Fix:** A worker keeps the filters of four families of forks, and a new actor starts from a clone. With 60,000 replayed commits, the slowest of 100 first landings took 1.0 to 1.6 s instead of 13 s, on 4 cores that also ran tests.
- **Test:** `TestHost_Prepare_boundsTheWorkOfTheFirstLandingInAFork`.
- **Cost:** Up to 6 MB in each worker.
- **Open:** Each worker still reads them once, which that test expects to fail. A filter saves no read in a fork that lacks its tips, as when every fork begins with a plain push.
