# Disk writes of an evaluation batch

## Problem

`evaluation --cases batch` forks django 10,000 times at 500 commits. The parent's push p99 was 152 ms against a target of 50, and
52 ms with the logs on tmpfs ([restricted-forks.md](restricted-forks.md#the-batch)). Each commit had its own derived pack of 10 MB
on every node: 15 GB of cache files in 25 s, on the disk of the log.

Time stamps of slow pushes and slow syncs, beside `Dirty` of `/proc/meminfo`, showed a second cause. The slowest pushes came in
groups, when the kernel flushed 1.5 GB of dirty pages in 2 s. A sync then took 35 to 90 ms. What starts those flushes
was not found; reclaim in a worker's cgroup is the likely trigger.

## Options

Three nodes on 8 vCPUs. Other programs kept the load average between 40 and 110, used the same vCPUs, and wrote 50 to 250 MB/s to
the same disk. So the cache sizes are reliable, and the latencies of neighboring rows are not. Cells list each run.

| Change | Cache files, GB | Time, s | Parent push p99, ms |
| --- | --- | --- | --- |
| None | 15 | 44, 57, 61 | 238, 219, 680 |
| A derived pack names ranges of its neighbors' spools, from 16 KiB | 5.3 | 52 | 92 |
| The same with the [throttle](busy-repositories.md), like the next rows unless stated | 5.4 | 60 | 81 |
| And workers wait for the writeback of each chunk | 5.3 | 83 | 56 |
| And nodes start the writeback of each fetched chunk, without the throttle | 5.5 | 44, 65 | 63, 95 |
| Instead of those two, one goroutine writes fetched chunks back, and a finished spool starts the writeback of its end | 5.5 | 56 | 69 |
| And ranges from 6 KiB, without the throttle | 4.2 | 49 | 95 |
| The same with the throttle (chosen) | 4.2 | 40, 46 | 41, 59 |
| And workers wait for the writeback of each chunk (not kept) | 4.2 | 44, 43, 40 | 46, 55, 78 |
| The chosen one as committed, alternating with the last two runs of the first row | 4.1 | 47, 48, 40 | 46, 42, 47 |
| The same for git/git | 3.2 | 47 | 46 |
| django after later changes to the throttle, at a load average of 18 | 4.2 | 43 | 41 |

Server CPU for each operation was 8.5 to 8.8 ms, against 8.6 to 11.1 ms before. The margin to the target is small: one of the
six django runs of the chosen design missed it. On vCPUs that other programs saturate, the throttle slows the forks:
their p99 was 200 to 530 ms, and the run of 83 s used only 3.3 cores.

These were not built:

| Option | Reason |
| --- | --- |
| Share every entry, however short | Thousands of segments in each plan, at two reads each, for all 10,000 clones |
| Relay a derived pack without storing it | Each is cloned 20 times, so most bytes would cross the network 13 times instead of twice |
| Keep the files dirty, or in memory | All 500 are in use for the whole batch. A default kernel flushes them after 30 s |
| Wait for the writeback in the reader | A cold clone would run at the speed of the disk |

## Design

An entry is taken from a neighbor if it has the same object, base and size there, so the pack's bytes do not depend on the
neighbors and a clone can still resume. The neighbor's segments are resolved to the spools that hold the bytes, so there are
no chains. Short ranges are copied, which also undoes fragmentation. With ranges from 16 KiB, a result had 227 segments,
3.7 shared spools and 3.7 MB of its own on average. The first 50 results of a node have distant neighbors and store up to 7 MB each.

A result names at most 768 short segments, and spools of at most four times a neighbor's size. It keeps those spools from
expiring, and is derived again if one is lost.

## Five nodes

`burst --push-rate 30` with five nodes on 8 vCPUs has one derived pack, so it writes little. The parent's p99 was 28, 27 and 24 ms
at a load average of 17 to 32, against 22 and 41 ms before these changes. At a load average above 110 it was 34 ms, 55 ms without the
throttle, and 50 ms before.
