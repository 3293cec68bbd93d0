# A request above a worker's memory invited retries

- **Found by** model-run tests of overload.
- **Symptom:** The request killed four workers and got 503, so the client repeated it and killed four more.
- **Cause:** The pool treated every death of a worker as transient.
- **Fix:** A call on an actor fails with 413 if two of its exclusive workers were killed at their own limit. Cgroup v2 counts that apart from
  the kills of a machine that is out of memory. The four attempts within a call remain, because calls near the limit have succeeded in a later one.
- **Tests:** `TestCall_thatExceedsTheMemoryOfEveryWorkerIsNotRetryable`, `TestCall_whoseWorkersAreKilledBelowTheirLimitIsRetryable` and
  `TestGroup_WasKilledAtLimit_ignoresOtherOOMKills`. Real kills were tested only under cgroup v1.
- **Cost:** Under cgroup v1 the evidence is a peak at the limit, which the page cache can also cause. A call whose workers the machine's
  OOM killer ends repeatedly in that state gets 413.
