# CI passed without the tests whose prerequisite was missing

- **Found by** a review of the test suite.
- **Symptom:** Without a writable cgroup, the tests of the workers' memory limit were skipped, and the summary hid that. So were those that need git 2.39, amd64, or a feature of the kernel.
- **Cause:** Only missing programs went through `prerequisite`. The other tests called `t.Skip`.
- **Invariant:** With `CI` set, a test runs or fails, unless it is an opt-in long run. Each skip is printed.
- **Fix:** Those tests call `ReportMissing`, and the long runs `SkipUnlessRequested`. The comparison of real merges needs a repository that CI cannot fetch, and this project has one merge. A new test merges 300 of its commits with reverts of their predecessors: 256 results equal git's, and both refuse the other 44.
- **Still skipped:** the test of huge pages if the kernel has none to spare at that moment, the memory tests under the race detector (they run without it), and a second run of `TestEntryTable_reportsALostPage` in one process.
- **Tests:** `TestReportMissing_failsOnlyInCI`, `TestMergeCommits_matchesGitOnTheHistoryOfThisProject`.
- **Cost:** About 2 s. CI fails on a machine without root or cgroup v1.
