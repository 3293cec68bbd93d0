# `.ci/run` took 44 minutes

- **Found by** a full run on 5a15ead, on 32 shared cores. A run on 1faae11 had taken 31 minutes, and the target is 35.
- **Cause:** No single change was found. The tests of `internal/worker/actor` take the same CPU time on both commits, 46 s and 48 s.
  The sum of the packages without the race detector varied from 1,330 s to 1,537 s between three runs of nearly equal commits.
  The script also left most cores idle for long periods:
  - With the race detector, `internal/worker/actor` took 464 s on about one core. The next slowest package of that step took 99 s.
  - 444 s belonged to no package. Installations and builds ran one at a time, and `-p 1` also serializes `go vet` and the compiler.
  - The first tests that needed a released binary built it, while their neighbours ran.
- **Fix:** Only the schedule changed. Every test still runs, with the same limits, seeds and `-parallel`.
  - Installations, builds and the linter run in two concurrent groups, before any cluster starts. Two new tests in `test/testcluster` build the binaries.
  - Seven CPU-bound packages that use no real time run in the second group. The README's command reuses their cached results, which had taken 130 s.
  - The race run of `internal/worker/actor` runs beside the README's command, and normally ends before the packages under `test` begin.
- **Rejected:** `t.Parallel` in `internal/worker/actor`. Its slow tests share the heap statistics, the garbage collector and a package variable.
  Nor do more clusters run at once, because they share one disk.
- **Check:** With stub commands, a failure of each of the 16 commands made the script fail.
- **Result:** A full run on b767599 took 34 minutes with a warm build cache, on cores that it shared with other tests.

## Three packages at a time

- **Problem:** 34 minutes left no room for new tests. With `-p 1`, most cores idled while one package waited for real timeouts.
- **Evidence against the earlier rejection:** Five packages at once, at a load of 40 on 32 cores, had no failure that came from timing.
- **Change:** `test/run` gives each package 12 cores, so three run at once on 32 cores and one on 2. The packages with clusters start first.
  The special list of CPU-bound packages is gone. Every test still runs, with the same limits, seeds and `-parallel`.
- **Result:** A full run on 78223e7 took 18 minutes with a partly warm build cache, while other tests kept the load between 30 and 70.

## Eight packages at a time with the race detector

- **Problem:** The race step ran 32 packages at once with up to 32 parallel tests each, and [three tests failed](../design/flaky-tests.md#stalled-threads). The logs of passing tests displaced two of the three messages.
- **Change:** A package gets 4 cores and 12 parallel tests. The two longest, which took about 200 s of the 1,000 s of all packages, start early.
  gotestsum prints only failed tests. A failed step no longer ends the run, which closes with each failed assertion.

## A cold build cache

- **Problem:** CI took 2,233 s for 6721651, and its limit is 2,100 s. With a warm build cache, a faster machine had taken 907 s.
- **Method:** One run of 39f4b7865 with an empty build cache, on 32 cores at a load of about 120. The times come from `bin/test-events` and
  from the files in `bin` and in the cache. The step without the race detector took 588 and 640 s in two earlier runs with few cached results.

| Finding | Change |
| --- | --- |
| The first test started after 715 s. SQLite was compiled after about 275 s, but the second group of jobs waited until 411 s for the race detector's compilation. | Only `race-binaries` waits for that job. |
| The four released binaries were built one after another, in 215 s. | They are built concurrently. `test/run` builds them first too, so that no build runs beside a cluster. |
| Four tests of the package `test` ran their subtests before any other test, mostly two to four at a time, for about 160 of its 399 s. | They are parallel. The bound of eight running tests stays, and their four clusters idle until the subtests start. |
| 138 packages without clusters ran three at a time, and each was linked in its slot. | They have their own step, eight at a time with 12 parallel tests. That is the earlier load of the race step, without the detector. |
| `test/upgrade`, the second longest package, started late because of its name. | The packages with clusters start longest first, still three at a time. |
| The race step (69 to 101 s) and `race-product` (171 to 184 s) ran one after the other. | From 24 cores on, each gets half of the cores, so the race step runs four packages at a time instead of eight. |

- **Check:** With stub commands, on 2 and on 32 cores, a failure of each of the 23 commands made the script fail. No full run has measured the gains yet.
- **Rejected:**
  - Parallel fault tests, or a fourth package with clusters. Both raise the load beside tests with real timeouts.
  - The compiler or the linter beside the clusters, for the same reason and because of the shared disk.
  - Less optimization for SQLite, because the tests would run other machine code than a release.
  - The race step as a background job. It would ignore the SIGINT with which `durabletest` stops `strace`.
- **What remains:** `test/faults` is serial and took 387 to 419 s on 6721651. SQLite is one C file, which one core compiles before anything can be linked.
  The race run of `internal/worker/actor` is serial too. It took about 320 s, and more than 560 s in this run, so it can become the critical path.
