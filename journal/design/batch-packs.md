# Batch packs

## Problem

One thread validated all pushes of a repository, inside the step that orders them. 1,000 writers got about 1,900 pushes/s.
The best published figure is 7,600. The serial stages, for each push:

| Stage | Cost | Bound, pushes/s |
| --- | --- | --- |
| Validation in `Prepare` | 200 to 450 µs | 2,200 to 5,000 |
| The checkpoint of 12 KB, on each replica | 0.7 to 1.2 ms | 850 to 1,400 |
| Minor compaction | 70 to 110 µs | 9,000 to 14,000 |
| The actor's memory | 2 to 13 KB until a compaction | Above 6 MiB, the actor moves to workers that run one call each |

All four follow from one fact: each push is a pack of its own, which passes through the actor, the log and the database.

## Design

While 64 small pushes of a repository are in its write queue, further ones wait in a validation queue. That gives up to 256
at a time to an exclusive worker, and runs up to 12 such calls at once. The worker validates each push on the committed version
and merges the packs into one **batch pack**. From there it is the path of a large push: the pack is replicated as a file,
and one log entry publishes it. Only that last step is serial. It opens an index, and repeats the ref rules and the compare-and-swap.
A batch pack of up to 256 KiB travels in the log like any other, so a repository gets no small files.

### Invariant

**A batch pack is stored only by an effect that accepts every update of every push in it, and each of these pushes is valid
on a committed version without the others.** Everything else decides nothing: the pushes then go through the write queue with their own packs.

- No rejection and no read depends on an uncommitted batch, because validation rejects nothing and sees only committed versions.
- The entry names its base version, as before. The pack needs no base version: objects only disappear in a collection.
- The pack neither contains nor depends on the objects of a rejected push.

| What else touches the data | Why the invariant holds |
| --- | --- |
| A collection that commits first, or a flattening that collects | The pack records the last collection, and is refused after another |
| A collection that commits second | It checks the dependencies of every newer pack. A merge omits objects that have older copies, but their links stay |
| Compaction, flattening | They keep every visible object. The pack is the newest one when it is published |
| Restricted forks | Each push is validated with the restriction, and the merge is that of a compaction, with its check for completeness |
| A duplicate of a push, a revoked token, the quota | These checks stay in the serial step. If one removes a push, the count of pushes no longer matches, and the pack is refused |
| Failover, repair, a change of members | The rules of a large push: the stage must be open, and two members must hold the files when the entry is proposed |
| Forks, backup, restore, upgrade | The result is an ordinary effect with an ordinary pack. Only messages between a node and its own workers have changed |

A lost race would discard the work of 255 other pushes. So the owner keeps a push out of a batch while another push of that ref is being decided.

## Options

| Option | Verdict |
| --- | --- |
| Threads in the shared worker's `Prepare` | A prototype cut the serial time from 352 to 26 µs, but gained only 15%: log, checkpoint and compaction still handled every pack. It also takes the CPUs of the worker's other actors |
| Prepare the next batch on the uncommitted version | Not built. A rejection could then rest on a batch that never commits. With validation outside, the serial step is too short to need it |
| Merge after the compare-and-swap | Not built. It needs no fallback, but puts the merge and the replication of its files into the serial step |
| An incremental checkpoint of inline packs | Not needed for this load: the log of a busy repository now has only ref changes |
| **Validate and merge first, in exclusive workers** | Chosen. It adds no stored form, each call has its own 128 MB, and the limiter already treats such calls as elastic |

## Following the bottleneck

CPU times are from profiles on five cores of a busy machine, with 1,000 writers of 1.4 KB edits. Each row includes those above it.

| Step | What the profile showed | Change |
| --- | --- | --- |
| 1 | Lookups took 38% of the validating workers. A batch pack has too many objects for the 32-byte filter of a pack, so each lookup probed a hundred indexes | A filter of up to 8 KiB for packs of up to 8,192 objects. Lookups fell to 11% |
| 2 | Loading delta bases took 61%. No cache holds the 85 KB that each writer edits, and a link of a chain costs about 17 µs | The merge cuts the chains of small objects at depth 8 instead of 50. Cutting only trees changed nothing, because files have most of the links. The gain was not measured by itself. It stores about 1 KB more for each push |
| 3 | On 32 cores, 3,441 pushes/s with only three validations running and 15 cores idle. A gateway gave one repository 128 slots, so 384 pushes were in flight | A repository may use half of the slots. A request stops counting against the node's limit after 100 ms anyway |
| 4 | With 5,000 writers, 61 workers started for 112 batches. A worker whose priority had been lowered was stopped after its call, and its successor verified every index | The workers of a busy repository stay reserved for a minute |
| 5 | After each commit, every advertisement asked the actor for the refs, and then for the same new run | `Prepare` returns the list, and a gateway shares the transfer of a run |

Steps 4 and 5 together took 5,000 writers from 1,151 to 3,410 pushes/s on those five cores, which the generator shared. The serial step then
took about 22 µs for each push: 7 in the owner and 15 in the actor's worker.

A wrong guess: the checkpoint was expected to need a redesign. With the packs outside the log, it took 2 s in a minute.

## Results

84920e2 on a quiet 32-core machine: three nodes with `--cpus 7` on 22 cores and one disk, plain HTTP, one run each.

| Load | Pushes/s | p50; p99, ms | Refused | Server cores |
| --- | --: | --: | --: | --: |
| 5,000 writers of 1.4 KB with `push_refs`, 120 s | 7,834 | 639; 844 | 983 | 13.7 |
| 1,000 writers of 1 to 10 files, unrestricted, 20 s | 6,584 | 110; 479 | 0 | 6.7 |
| The same after step 2, with `--cpus 7` and with `--cpus 22` | 5,111; 4,705 | | 39; 0 | 8.0; 7.2 |

The first load misses the condition of no refusal. The one recorded error was a 429 of the gateway's queue `continuation` in the fifth second.
That queue had room for 1,024 waiting pushes beside a share of 2,048, and the writers gather at whichever gateway is slowest. It now has room for 4,096.
On four to five cores of a busy machine, 20 s of this load had 1,673 and 82 refusals before that change, and none in one run after it.

Half of the slots for one repository cannot shut out a neighbour, because a request stops counting after 100 ms and the neighbour is then first.
Beside 4,000 and 5,000 writers, none of 378 small pushes to other repositories of the same owner failed, and the slowest took under 1 s.
They do get 429 once the writers exceed a node's limit of connections, with the former share too.

Its limit is no longer serial. `Prepare` took 12% of one core, which would allow about 60,000 pushes/s. Validation and merging took 8.2 cores in six
workers, which is the share of one repository on a node with 7 CPUs. Of that, loading delta bases is 49%. Lookups, which are partly within it, had grown to 25%
after 100 s, when the rate was down from 7,900 to 7,200. At 1.7 ms for each push, 22 cores allow 12,600 a second, so the goal of 15,200 needs cheaper bases.

## Testing

The model test of collections now commits batch packs before, during and after collections. In 150 histories it stored 4,074 and refused 8,616.
`TestPromisesHoldInABusyRepository` passed 20 faults (killed and paused owners, killed workers, a restart of all nodes, prunes) with 300 writers,
some of which raced. Of 23,724 acknowledged pushes none was lost. That was at about 100 pushes/s on average, because the machine was busy.

## What remains

- Landings do not use batch packs, because each merge needs the tree of the one before it. They form a [series](landing-series.md).
- A landing's record takes about 130 bytes of the catalog for a day, beside over 3 KB of packs. It was left as it is. Replacing it by the overflow
  record, which needs no rows, would report every conflict behind an HTTP proxy as an unknown outcome. Its key could go into the event instead.
- While [large pushes](../bugs/batches-behind-large-pushes.md) occupy the workers for uploads, batches have only one.
- Sealed packs of 32 MiB are never merged, so a lookup probes one more index for every 13,000 pushes.

## Why the rate falls

One run of 120 s on a quiet 32-core machine, with 5,000 writers, accepted 8,153 pushes a second without a refusal. The rate was 10,480 in second 25, 8,098 in second 65 and
6,149 in second 115. The checkpoints' verification of all live refs and packs was suspected. In a profile of the workers in the last seconds, it was below 0.4%.

Lookups were 49%, and 21 points of that found the bases of deltas in other packs. Each lookup probes the packs from the oldest, most of its ids are in the newest or in none, and
a million pushes leave about 75 sealed packs. So the cost of a push grows with the number of earlier ones. None of these remedies was built:

| Option | Expected effect |
| --- | --- |
| Search the base of a stored delta from the newest pack | Halves the 21 points. A later copy may have a longer chain, so it needs a check of the depth |
| Prefetch the buckets of several packs | A constant factor |
| One index over many sealed packs, merged geometrically | Removes the growth without rewriting the packs, but is a new derived form |
