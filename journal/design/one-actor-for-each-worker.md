# Small repositories still share a cgroup

**Found by** a model-run comparison of the product with its brief, which gives each repository a 128 MB cgroup. Sharing was chosen
[for speed](worker-pool.md).

**Attempt.** `--actors-per-worker=1` was to become the default if nothing failed or was refused with it.
Before the last two fixes below, these ran with one actor for each worker:

- All 56 kinds of fault, with seed 5101: 500,815 operations, and no violation.
- 30,000 sessions on one node for 30 s: 5,413 operations a second, and none failed or was refused. An earlier commit also ran them
  on 12 nodes, where three runs did 6,950, 8,473 and 6,734 a second, alternating with 7,042, 8,903 and 7,702 of 5c1499f.

**What failed.** The queue of `dedicatedWorkers` admits as many calls as there are workers, so a call that waits keeps a whole worker.
Independent model-run tests found three ways in which one namespace delayed another's pushes, which breaks P9.

| Load | Slowest push before and after the fix | Fix | Test |
| --- | --- | --- | --- |
| Clones of 60 forks at distinct commits of a 300,000-commit baseline, at 8 GiB | 12.1 s, 0.17 s | A call that has waited 100 ms for a derivation moves to an exclusive worker | `TestHost_Fetch_releasesDedicatedWorkerWhileItWaitsForADerivation` |
| One push of 120 MB, at 4 GiB | 16 s, 0.04 s | Dedicated workers get only the memory that shared ones would get, so the exclusive ones keep theirs | `TestComputeCounts_takesNoExclusiveWorkerForDedicatedOnes` |
| 32 downloads of 10 MB over a link of 100 Mbit/s, at 8 GiB | 8.1 s, 0.02 s | Downloads get three quarters of the workers | `TestDedicatedWorkers_keepAWorkerForShortCalls` |

With those fixes it was tried as the default for nodes with at least 7 GiB. These failures remained:

| Load | One actor for each worker | Shared workers |
| --- | --- | --- |
| A small repository's first shallow clone, beside 12 of two 120 MB repositories, at 8 GiB | Up to 10.3 s | 0.17 s |
| A read of 200 bytes beside six downloads over the slow link, at 8 GiB | 4.4 s | 0.008 s |
| Pushes beside the 32 downloads at 4 GiB, which holds one dedicated worker | A median of 0.64 s | Not measured |
| 16 updates of 8,000 long refs, with a fork after each | An OOM kill in 1 of 23 runs, whose cause is unknown | None in 4 runs |

**Decision.** The default stays. A shared cgroup only lets one repository cause a repetition of another's calls, whereas
dedicated workers let ordinary clones block another namespace for seconds.

**Tests.** `TestWorkers_eachActiveRepositoryHasItsOwnByDefault` and `TestDedicatedWorkers_keepAWorkerForTheDownloadsOfAnotherNamespace` are expected failures.
