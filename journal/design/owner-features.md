# The owner as a kernel and features

## Problem

`shard/owner` had 67 files and about 200 methods on one type, and every feature's state was a field of `Service` or `shard`. Any method could
use any other, so a reader could not tell what a change might affect, and concurrent changes met in the same files.

## Design

`kernel` has what all features use, and each feature is a package with its own `Leader`, which embeds the kernel's. `kernel.AddFeature` gives the
package a slot in every shard, so finding its state costs one index and one indirect call, with no lock or allocation. Method ids and encodings
are unchanged, because a message's keys are its field names.

The type checker listed every use across the planned packages. Three went against any order of imports, and became functions that `owner.NewService` sets:
a fork waits for a flattening, a compaction commits through the write queue, and an advertisement for a push gets its stamp.

| Option | Why not |
|---|---|
| One struct of all features' state, with the table of methods beside it | Every handler and message would be exported, and each new feature would edit that file |
| A map from shard to state in each feature | A second lookup for each request, and a race when a replica is opened again |
| The six planned features | Stages serve `push`, `gc` and `backup`, and creation and deletion belong to none. So `extents`, `records` and `read` were added |

## Cost

The session benchmark on 3 nodes that share 2 cores (300 sessions, 15 s, alternating) gave 1,095, 1,069 and 1,157 operations/s per core before the
split, and 1,161, 998 and 1,222 after it. The noise of that machine, about 10%, hides any difference.

## What remains

- The tests that need a cluster stay in `shard/owner`, and about 90 names are exported only for them. A fixture package that takes the constructor as a
  parameter would let them move to their features.
- The simulation does not run the owner yet. Proposals, confirmations and actor calls pass `kernel.runStep`, and the loops pass
  `RunLeaderLoop`, but the features still use goroutines and package `time` directly, and the kernel takes a concrete Raft group, replica and worker pool.
- `cluster/router`, `cluster/simulation` and `storage/backup` import from `shard`. `node/imports_test.go` therefore ranks them with that group.
