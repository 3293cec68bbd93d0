# Checking the result of a rewrite

An independent model-run review found that compactions and collections checked their input, but never their result.

An actor now compares its cached store with its layer at each write and before each rewrite. A merge must keep every visible object
and delta base. A collection must keep every root and every link of its pack, which costs a second walk of the pack's trees.

A layer whose packs are smaller than the catalog's `SizeBytes` counts as a damaged database, and is repaired before a write or rewrite. A larger one is accepted,
because an earlier release may have recorded the size of a damaged replica.

`TestGC_concurrentRewritesLoseNoObject` holds rewrites at a failpoint while other requests commit. It failed in 3 of 3 runs without the fix in
[compaction-after-collection.md](../bugs/compaction-after-collection.md), and in its one run without these checks and the fix of the rewound rebase.

A failed check discards that call, logs an error and counts in `gitfleet_shard_integrity_failures_total`. The log line fails any
test cluster. The tests are in `internal/worker/actor/integrity_test.go`.
