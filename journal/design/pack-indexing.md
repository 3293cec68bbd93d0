# Indexing a push in 128 MB

## Problem

A push may have a 600 MiB blob, delta chains on blobs larger than the cgroup, or millions of
objects. Nearly all pushes, however, are one small commit and must cost about 100 µs.

## One algorithm on buffers that spill

Separate small and large indexers would be two parsers of untrusted input. Instead every table and
every object is a `spill.Buffer`: a pooled heap block while a budget lasts, then an unlinked file
read through `mmap`. The code sees plain slices in both cases. A shared worker has a disk budget of
zero, and running out reruns the push in an exclusive worker.

Under cgroup v1 dirty pages are not throttled, so a space with more than 32 MB of files starts
writeback every 200 ms and after every 4 MB appended. No run was killed with this in place. A run
without it was not made.

| Pack, indexer alone in a 128 MB cgroup | gitfleet | `git index-pack`, no limit |
|---|--:|--:|
| One 600 MiB blob | 1.5 s | 5.3 s |
| Ten versions of a 200 MiB blob | 5.1 s | 14.2 s |
| 585 MB of small objects (see [inflate.md](inflate.md)) | 9.0 s | 12.3 s |
| 1.6 GB history of a million objects | 28.6 s | 67.2 s |
| Five million tiny objects | 18, 21 and 22 s; 37 s on a busy disk | 30, 31 and 32 s |

Each figure is one run on a machine that other work kept busy.

## Wrong guess: links have enough locality for mmap

The first version looked up each link as it came. That was unnoticeable at a million objects. At
five million, whose index is 260 MB, it was half of the time, and at twenty million with random
links it did not finish in 300 s. The disk's read-ahead was 8 MB, so each miss evicted a
noticeable part of the cgroup.

| Change | 5 million objects | 20 million, random links |
|---|--:|--:|
| One lookup per link | 47 s | stopped after 300 s |
| Sort a million lookups by id, then their candidates by position, and sweep | 18 s | stopped after 300 s; a second run was still ordering equal prefixes at 160 s |
| Also turn read-ahead off while ordering ids with equal 32-bit prefixes | not repeated | 216 s |

A hash-partitioned join would read everything once instead of once per million links. It was not
built, because it needs a second lookup structure for packs larger than any we expect.

## Connectivity without a walk

Every link of a stored object resolves, so a push only needs one lookup per link. A tree that
arrives as a delta is compared with its base in one merge pass, and only differing entries are
looked up. A base in the same pack needs no special case, because the pack is rejected as a whole.

A commit that edits three of 3,000 files takes 84 µs with its bases cached
(`go test ./internal/git/ingest -bench . -cpu 2`). Hashing is the largest part at 22%; inflating
each delta twice, once per pass, cost about 5%. [worker-cpu.md](worker-cpu.md) has the later changes.

## Bombs

The first pass reads each delta's result size, so a pack that declares a terabyte is refused before
any delta is applied. The first version charged a thin delta only for the size of its base. Review
showed the gap: a five-byte base at the end of a stored chain of large objects made a tiny push
arbitrarily expensive, also in a shared worker. The chain is now charged before it is loaded.

## The index

Entries are in pack order, because fetches copy ranges and bitmaps need positions. The sorted table
holds only a 32-bit prefix and a position, which makes the sort's working set 8 bytes an object.
The object cache is keyed by a random key in the index and a position, never by object id, so
unrelated repositories share no content. A 256-bit Bloom filter per small pack, kept in one array,
lets a lookup pass over the packs of earlier pushes without touching their indexes.

## Merging

A merge copies compressed entries and searches for no new deltas. It stores an object whole when
its chain would exceed 50, since each thin push otherwise adds one to the chain of the root tree.
It also does so when the base's visible copy is newer than the delta: a restricted fork may push a
hidden base again as a delta on the object that depends on it, which would be a cycle.
