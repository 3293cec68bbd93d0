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
