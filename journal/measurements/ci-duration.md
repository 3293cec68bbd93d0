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
