# Checking the result of a rewrite

An independent model-run review found that compactions and collections checked their input, but never their result.

An actor now compares its cached store with its layer at each write and before each rewrite. A merge must keep every visible object
and delta base. A collection must keep every root and every link of its pack, which costs a second walk of the pack's trees.

A failed check discards that call, logs an error and counts in `gitfleet_shard_integrity_failures_total`. The log line fails any
test cluster. The tests are in `internal/worker/actor/integrity_test.go`.
