# Worker CPU in the main job

## Problem

Workers used 120 µs of the main job's 510 per operation. The aim was 55 without weakening a check.

**Result: missed.** On a quiet guest, three alternating runs of `session --duration 25s` gave 132, 121 and
119 µs before, and 78, 78 and 71 at 6d80b4f, which has every kept change below except the CLOCK cache. Those
figures split the server CPU by the processes' times in `/proc`. The node changed between the two commits too.

## Wrong guess: hashing and inflation dominate

A push has about ten objects with 22 KB of content. In a loop, `Prepare` took about 130 µs on a busy guest, a
fifth of it SHA-1 with collision detection. In a cluster on that guest it took about 360 µs, and the profile was
flat: a worker wakes for one push after the node has used the CPU, and its code and data are no longer cached.
So removing whole calls gained much, and removing instructions little.

| After the changes, busy guest, two workers a node | Share of worker CPU |
| --- | --- |
| Sleeping and waking, mostly the context switch | 13% |
| Receiving, decoding and answering the call | 12% |
| Finding and loading delta bases | 10% |
| Validating trees and copying objects for the cache | 7% |
| Garbage collection | 6% |
| SHA-1 with collision detection, of the deltas' results | 6% |
| Inflating the pack | 5% |
| Proving that the pack is a commit's diff | 4% |
| Applying deltas | 3% |

No other term exceeds 3%. Reaching 55 µs probably needs several pushes per wake-up, which would delay pushes.

## Sending a stored push as the fetch response

Of a session's worker calls, 57% fetched one or three commits that had just been pushed. The actor already
proves that a pack is exactly a commit's diff ([object-selection.md](object-selection.md)). It now reports that,
and the leader keeps a repository's last four such packs. If they link one of the haves to the only want, the
leader answers after its usual confirmation. It parses the request and no object. The entry is tied to the effect
id, and any update of a tag empties it, because `include-tag` would have to add a tag on a sent object.

| Busy guest, 250 sessions, two clusters taking turns of 0.3 s | Server CPU per operation, µs |
| --- | --- |
| Every fetch goes to the actor | 636, 624, 556 |
| **The leader sends stored pushes** | 600, 586, 526 |

That is 5.7% of all server CPU, for at most 32 MB a node. Worker CPU over node CPU fell from 0.30 to between 0.20
and 0.23 in runs with 1,000 sessions.

## Changes inside the worker

Identical runs on the busy guest differed by 15%. So the workers of one cluster ran different binaries at the same
time, and their CPU time was divided by the bytes that they answered with. Workers with one binary mostly agreed
within 5%. The first such run was biased: the binary that the nodes also ran looked 5% faster, presumably because
they kept its code pages cached.

| Change, each against the same build without it | Worker CPU | Outcome |
| --- | --- | --- |
| Check and look up only the tree entries that differ from the delta base | -14% | Was already in place |
| Inflate each delta once, and list used Huffman symbols without branches | 0% | Kept for [hot repositories](hot-repository.md) |
| Share recent lookups and the filter array between versions of a store | -4% | [Removed later](shortcuts.md) |
| Read bases with a raw `preadv2(RWF_NOWAIT)`, which does not wake Go's monitor thread | -7%; -2% without one outlier | [Removed later](shortcuts.md) |
| CLOCK in one array instead of the library's linked LRU list | -2% | Kept |
| Reuse the buffers of superseded blobs, which are half of the allocated bytes | +7% | Dropped; the cause was not found |
| Let the object cache borrow only a third of the unused budget, for fewer collections | +6% | Dropped |
| Transparent huge pages for the heap, the binary, or both | +2%, +5%, +5% | Dropped |

Separate runs, one each, showed no gain from pinning all workers to one CPU or from `SCHED_BATCH`. With one, two and
four workers a node, worker CPU over node CPU was 0.22, 0.15 and 0.17.

## Useless wake-ups

A count of the kernel's wake-ups by call stack found 4.2 for each operation on the servers' CPUs. Two kinds did no work.

| Cause | Change | Gain |
| --- | --- | --- |
| A worker's first ordinary system call after a sleep wakes the runtime's monitor. Each call made one, to check that a mapped index had not been modified, and many read a delta base | Raw `statx` and `preadv2(RWF_NOWAIT)` | [1 to 3% of all CPU](thread-count.md#switching-variants-in-one-cluster); 12% of the workers' |
| Reading from a Unix socket makes its other end writable, and Go polls for that too. So reading a response woke the worker again | Two pipes | 4 to 7% of a worker's CPU, with both kinds of workers in one cluster. The node's part was not measured |

The lookup of the index's path still took 5% of a worker's profile, so a mapping now keeps a descriptor. The test for a forced update first looks at the new
commit's parents, where a walk had taken 2%. Neither was timed by itself.

## Which pushed objects to cache

With 2,500 sessions a node, loading delta bases is a fifth of the workers' CPU. The files that 300 sessions edit take about 29 MB and their trees 2 MB, and
the cache has 11 MB. So blobs were copied, evicted before their next use, and displaced trees, whose delta chains are several times longer.
A push now caches its blobs only if little has been pushed to the worker since the same repository's previous push.

| Worker CPU per push in µs; each worker of one cluster drew a policy | Always cache blobs | Never | **By the distance between pushes** |
| --- | --- | --- | --- |
| Each session pushes many times in a row, five windows of 20 s | 327, 348, 403, 483, 462 | 426, 445, 515, 588, 587 | 331, 348, 403, 473, 507 |
| Uniform traffic over 8,000 sessions, with checkpoints, four windows | 1,561, 1,476, 1,363, 1,215 | 1,183, 1,319, 1,382, 1,045 | 1,406, 1,475, 1,328, 1,032 |

That is about 7% of the workers' CPU, or 1.4% of all, under uniform traffic.

## Suspects that were cheap

These are µs of the 2,017 that an operation took in one profile at half load. None was changed.

| Suspect | µs |
| --- | --- |
| The pack that the worker returns within the effect: encoding and decoding the whole response | 9 |
| Checking all links and tree heights | 2 |
| Checksums of the index pages that were read | 2 |
| The outbox, the family key, quota accounts, reading the CPU clock | Each below 4 |
