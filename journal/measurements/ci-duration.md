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
