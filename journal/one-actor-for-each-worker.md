# Small repositories still share a cgroup

**Found by** a model-run comparison of the product with its brief, which gives each repository a 128 MB cgroup. Sharing was chosen
[for speed](worker-pool.md).

**Attempt.** `--actors-per-worker=1` was to become the default if nothing failed or was refused with it. These passed:

- [All 56 kinds of fault](test-results.md), and `.ci/run`.
- 30,000 sessions on 12 nodes, at saturation and at 70% of it. Three runs did 6,950, 8,473 and 6,734 operations a second, alternating with
  7,042, 8,903 and 7,702 of 5c1499f.

**What failed.** An independent model-run test cloned 60 forks at distinct commits of a 300,000-commit baseline, on three nodes of 8 GiB.
A small push to another namespace then took 11 s instead of 16 ms, which breaks P9.

The queue of `dedicatedWorkers` admits as many calls as there are workers, about 16 on such a node. A clone keeps its worker while it waits for a
derivation, and `maxDeriveWaitCount` counts for each worker, so it never refuses one.

**Fix of the blocking.** A call that has waited 100 ms for a derivation moves to an exclusive worker
(`TestHost_Fetch_releasesDedicatedWorkerWhileItWaitsForADerivation`). On four cores, the slowest small push took 0.17 s instead of 12.1 s, and the clones 37 s instead of 30 s.
An independent model-run review measured a further cost: a moved shallow clone queues behind the full clones of its baseline's other forks, and took up to 4.2 s instead of 0.9 s.

**Decision.** The default stays. The fault and load tests above were not repeated with this fix, and at 2 GiB the setting exceeds the node's memory plan.

**Test.** `TestWorkers_eachActiveRepositoryHasItsOwnByDefault` is an expected failure. It passed with the changed default.
