# The tail of the mixed scenario

## Problem

With [one limiter](limiter.md), the sessions' push p99 was still 63 and 125 ms in the mixed scenario, and that of the burst's parent 447 and
1,049 ms. The limit is 50 ms. The worst seconds were the first ones of the burst.

## Method

Most runs used a third of the scenario: four nodes on four vCPUs, 56 forks a second, and the full baseline, parent and large push. The speed of
those guests varied by up to 1.6 times within minutes, so the figures below are shares of a profile, or come from runs in which a setting
alternated every one or two seconds. Each run recorded every request's latency, `/proc/stat`, the limiter's rate and the stages of requests above 30 ms.

## Where slow requests wait

They wait for a CPU. A slow push spent about 20 ms in `worker` and 18 ms in `replicate`, a disk write took 0.1 to 0.4 ms throughout, and fetches
had the same tail as pushes. Sessions at half of their saturation already use 50 to 68% of the CPUs, because light load batches less. Push p99
was about 30 ms while 25% of the CPU time was idle, 50 ms at 17%, and above 100 ms at 10%. The limiter was at its floor nearly all the time.

| Work at the floor, five nodes | Cores | Was it charged? |
| --- | --: | --- |
| The large push at 24 MB/s, of which two thirds allocate page cache | 0.43 | About half |
| Sending 40 clones of 8 MB a second: AES-GCM 35%, sockets 42%, copies 13% | 0.39 | Yes |
| Sessions' fetches that search the client's trees for redundant objects | 0.22 | Yes |
| In the first two seconds, filling caches: a 55 MB index and 23 MB of packs on each node without a replica | 0.50 | No |

## Changes

| Change | Effect |
| --- | --- |
| The search for redundant objects skips packs that are older than every candidate | From 4.5 to 2.7% of the CPU time |
| A small fast-forward searches only its edge, and no better bases for small deltas or commits | `Fetch` in workers from 0.54 to 0.14 cores; session calls above 4 ms from 45 to 4 a second |
| The fill of an index waits for the limiter, and a worker maps it once | The spike moved from second 0 to second 3, at the same 200 ms |
| All fills for a request of more than 8 chunks wait; queued loads of layers resume with jitter; a family with waiters keeps its saved credit; a response becomes a file at its 16th request | Together, the worst second from 255 to 405 ms to 47 and 60 ms, on a faster host. They were not measured separately |
| Followers write a large pack with `O_DIRECT` | From 0.13 to 0.04 cores at about 17 MB/s. Alone, a direct write costs 0.4 to 0.5 ms a MB, and a buffered one 1.3 to 4.0 |
HOTROW

**The sessions could stay in a deficit.** After a costly minute, such as the benchmark's setup, a family's requests waited for the floor, and
earned nothing meanwhile. Its costly calls were repeated in exclusive workers, which cost more. On a slow host, sessions waited up to 43 s and
2,420 requests were refused. In another run all four families were elastic, so there was no latency sample and no limit. Now a family's new credit
serves its own waiters, and its credit of the last 2 s keeps its calls in the shared worker.

Two more waits had no purpose. The `ls-remote` after a large push waited 19 s for the cost of indexing it, and each megabyte of a clone beyond the
tenth waited behind all clones of its family that had not begun. The second was found by reading.

## What did not help

| Attempt | Push p50; p99 without it, ms | With it |
| --- | --- | --- |
| A time slice of 0.2 ms for nodes and workers (`sched_runtime`) | 12.5; 43 and 9.8; 31 | 13.0; 70 and 9.8; 32 |
| The kernel's timer slack instead of 3 ms | 10.1; 30 and 8.0; 24 | 12.8; 40 and 9.3; 37 |
| Streams stay on the node's one thread, and yield through the poller after each 256 KB | 12.4; 44 and 21; 117 | 14.6; 78 and 19; 137, at the same CPU time |

- `POSIX_FADV_DONTNEED` behind a follower's writes was meant to recycle its pages. The profile did not change.
- Resuming the calls that shared a derivation 20 ms apart changed nothing. Planning a clone takes 1 ms, so those calls were not the spike.
- Letting a family spend saved credit on a tenth of `--cpus` left the spike: the clones caught up at 94 a second instead of 50.

REMAINS
