# Every collection of a repository failed until a restart

Two independent model-run load tests found it. `POST gc` answered 503, "pushes made unreachable objects reachable again", also without pushes.
From the same second, the log had "lineage yields derive key". A copy of the stopped cluster collected at once, so the cause was in memory.

The check of a rewrite opened the new pack through the worker's cache, whose key is the extent id. If the check then exceeded the budget of the shared worker,
an exclusive worker repeated the call, and wrote the same extent id with another random index key. The shared worker committed that result with
the cached pack of its own attempt. Later rewrites in other workers named the stored key as their input, so it discarded each as outdated.

The check now bypasses the cache. The test is `TestHost_Compact_doesNotCacheThePackOfAnAbandonedAttempt`.
