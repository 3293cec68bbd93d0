# Disks that partly fail

## Problem

Each probe imitated some operations and missed the others: a [file whose writes hang](../bugs/hung-database-file.md), an [append-only directory](../bugs/undetected-extent-directory-faults.md).
A node whose `blobs` [refused writes](../bugs/unwritable-extent-directory.md) kept its replicas, so [moves waited for it](../bugs/move-waits-for-failing-extent-store.md).

## Invariant

An observation changes only who leads and which node is faulty. Both were possible at any moment before, so no safety rule depends on it.
An eviction leaves every shard two other live copies, and never happens without three other nodes that can hold replicas.

## Decision

Package `diskio` observes the real operations, in the node and in each worker, whose answer to a ping carries the result.

| Question | Choice | Rejected |
|---|---|---|
| How is an operation timed? | Two counters of running operations. A sample moves new operations to the other one only when that is empty, so an operation costs two atomic additions | A start time for each operation needs a clock reading and a list, and counts a pause of the process. Sampling the threads in `/proc` needs no call site, but cannot tell a file from a pipe |
| When is it a stall? | A read at once, as for the former probe. A write after 17 s, so the node is faulty after about 20 s | The 2.4 s of reads: a sync can wait for many dirty pages, and idle peers would have no comparable stall. `syncfs` is not timed for that reason |
| When has a directory failed? | A real error names it, and the node then repeats a creation, sync, rename and removal there | Errors for 10 s: an idle node has one error, an evicted node has none, and one damaged file can have many |
| Who evicts? | The placement leader sets a flag, and the node reports it as a stall. The existing path of a faulty node does the rest | The node itself. That was the reverted fix, which cost three nodes a voter |
| Large pushes through a node that stays | It spools them under `cache` | Forwarding the request needs a second path for bodies between gateways |

That deleted the probe of databases with its timer for each call, and the `access` call for each shard in every 0.6 s. The probe of the whole disk stays, because an idle node has no real operation.

## The slow learner

A learner had to store the commit index of the second last heartbeat, a target that moved faster than [a slow disk](../bugs/slow-learner-never-caught-up.md) synced.
Each follower now also has a fixed target, which is renewed when it is reached. It counts for promotions, removals and the status if the previous one took at most 5 s and the current one has not
taken longer. Elections and demotions keep the strict test, and so does a follower that reaches each target within a heartbeat.

## Limits

Reads of packs, the catalog and temporary files of workers are not timed. Two damaged nodes that share a shard are both kept, because the map cannot tell which copy is the better one.
A file that fails while its directory works is left to the repair of damaged files. The cost of the counters was not measured.
