# The tail of the mixed scenario

## Problem

With [one limiter](../design/limiter.md), the sessions' push p99 was still 63 and 125 ms in the mixed scenario, and that of the burst's parent 447 and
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
| In the first two seconds, filling caches: a 55 MB index and 23 MB of packs on each node without a replica | 0.4 | No |

## Changes

| Change | Effect |
| --- | --- |
| The search for redundant objects skips packs that are older than every candidate | From 4.5 to 2.7% of the CPU time |
| A small fast-forward searches only its edge, and no better bases for small deltas or commits | `Fetch` in workers from 0.54 to 0.14 cores; session calls above 4 ms from 45 to 4 a second |
| The fill of an index waits for the limiter, and a worker maps it once | The spike moved from second 0 to second 3, at the same 200 ms |
| All fills for a request of more than 8 chunks wait; queued loads of layers resume with jitter; a family with waiters keeps its saved credit; a response becomes a file at its 16th request | Together, the worst of the first eight seconds fell from above 250 ms to 47 and 60 ms, on a faster host. They were not measured separately |
| Followers write a large pack with `O_DIRECT` | From 0.13 to 0.04 cores at about 17 MB/s. Alone, a direct write costs 0.4 to 0.5 ms a MB, and a buffered one 1.3 to 4.0 |
| Fetches of complete clones skip the same base search, and the excess of a hot repository has an eighth of the weight | The median costly call of the race from 7.9 to 3.6 ms. With 64 writers on four nodes, the last clone only went from 66 to 61 s, because looping clients also take half of each gateway's rate |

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

## Result

The host disturbed both full runs of commit 4340525. It withheld 1.7 to 4.1 of the 12 vCPUs from second 70 of run 1, and 0.2 to 2.3 throughout run 2.

| | Limit | Run 1 | Run 2 |
|---|--:|--:|--:|
| Session operations a second | | 3,916 | 3,844 |
| Session push, p99 in ms | 50 | **6,226** | **2,884** |
| The same before the burst | | 18 | 84 |
| Session fetch, p99 | 50 | **6,226** | **2,949** |
| Session fork, p99 | 100 | **6,488** | **3,277** |
| Fork of the burst, p99 | 100 | 80 | **2,884** |
| Push to its parent, p99 | 50 | **15,860** | **31,982** |
| Refused; failed | 0 | **1,651; 6,672** | **795; 2,541** |
| Last clone, s | 90 | **108** | 74 |
| 600 MB push in s, and alone | 3x | **25**, 3.2 | **26**, 4.9 |

Four earlier runs on 12 nodes had a burst of 20 s
and a smaller pack with the same index, and preceded the fourth row of the changes. Their worst second was 224 to 387 ms, against 90 ms in the first five seconds afterwards.

The small shape, with 10,000 sessions, 21 writers and 20 s of forks, alternated between a123335 and aaf9de8. It gives the large push, the race and the parent
three times their weight. Cells list each run.

| | Push p99 alone, ms | In the burst | Parent's pushes | Last clone, s |
| --- | --- | --- | --- | --- |
| Before, 1,000 operations/s | 44, 69, 18 | 352, 315, 46 | 11,403, 7,012, 53 | 43, 31, 36 |
| After | 32, 36, 24 | 182, 86, 72 | 2,163, 344, 193 | 50, 39, 43 |
| Before, half of saturation (666 to 1,099/s) | 22, 27, 35 | 176, 191, 122 | 1,409, 4,653, 868 | 39, 40, 33 |
| After (1,249 to 1,608/s) | 36, 40, 24 | 131, 91, 120 | 1,884, 186, 393 | 48, 42, 43 |

The host's speed matters as much as the changes: the best run is of the old code. Other work lowered the cost of a session between the two commits.
**The price is a later first clone,** after 3 to 6 s instead of 1 on a congested node. Without the large push, and with up to 21 writers at 1,000 operations/s, three
of four runs met every p99 limit (pushes 37, 42 and 40 ms, the parent's 43, 42 and 42), and the fourth had 60 and 137 ms.

## The misses

- **The p99.** Samples taken while the slowest 1.5% of pushes ran were compared with all others, in two runs. The nodes' garbage collection was 7.0 and 7.4% of them
  against 1.3 and 1.0%. Reading the log for evicted actors was 3.6 and 3.1% against 1.0%, and page faults 2.4 and 2.8% against 0.5%. Clones added 2 to 3 points.
  The collector marks on every thread that the node does not use, and a node with a stream has two. That is the next thing to try.
- **The large push takes 5 to 8 times as long as alone.** The floor is 25 MB/s. On 12 nodes, a floor of 100 MB/s gave 12.6 and 12.9 s, which is still 3.5 to 5.5 times, and
  a push p99 of 109 and 1,131 ms against 98 and 114. Three of those four runs were disturbed. The spool and the owner's copy still allocate page cache, because they are read at once.
- **The last clones.** Once no new clone arrives, the family earns no credit, and the floor serves 3 to 6 clones a second on a node. The clients collect at the slowest node.
- **A host that withholds two of 12 vCPUs overloads the cluster.** The floor, the forks and the race's share continue, so sessions are refused.
- **One branch takes 0.83 times the winners of 0b2bdf3,** by medians. In a profiled pair on busy vCPUs, a winner cost 12.0 ms of CPU against 11.5, and the
  winning push took 5.3 ms against 5.5. The fetch before it took 4.2 ms against 2.9, which fits its third request. Workers are 7% of both profiles, and system calls about half.
- **A killed node.** At 70% of saturation the four remaining nodes use 90% of five vCPUs. Handshakes are a quarter of that, and loading actors under 1%. In a profiled run, seconds with a
  p99 above 200 ms came long after the failover. The slow forks were not examined.
- **The p99 under overload** is mostly the queue of at least 16 operations for each of `--cpus`, so it rises on a slow machine. Of 18 runs, the six above 250 ms all served under 2,700
  operations/s. The 12 runs on 6d1048c had a goodput of 92 to 132%. The accepting goroutine was 10% of a profile, mostly in `accept4` and the last packet. A refusal now skips the poller, which had been about a fifth of that.

## Pushes to the parent

The parent's p99 was many times that of the sessions. Reading the limiter gave one cause. A call that exceeds half a megabyte of work stayed in the shared worker only on the
credit of its family, which the clones of 10,000 forks have used up. It was then repeated in an exclusive worker, after a wait for that family's whole deficit: up to
500 ms of cost at a floor of 25 ms a second. The parent's writes are serial, so its later pushes waited too. A simulation shows that wait, and a repository's own credit now admits the call.

**That this was the measured tail is not shown.** In [one later run](../../docs/performance.md#the-mixed-scenario), the parent's p99 was 123 ms and that of the sessions 52.
A small run before the change, on three overloaded vCPUs, had a p99 of 1.9 s for the parent and 0.4 s for the sessions, but the rate limit of the log dropped the parent's slowest requests.

## After the changes to admission

These runs alternated without and with [the work-conserving slots](../design/work-conserving-slots.md) and [the allowance of pushes](../bugs/multi-commit-pushes-wait.md). Twelve nodes had 12 vCPUs, 6,000 sessions at 3,385 operations/s,
3,000 forks in 18 s, the full large push, and a history of 7% of the size with the same tip. `bench neighbours` ran on eight other vCPUs. **The host withheld much CPU time, so they show no gain, and the limits of 50 ms were missed.**
The first run without the changes exceeded its timeout.

| Each run | Without | With |
|---|--:|--:|
| Seconds withheld from the 12 vCPUs during the burst | 70, 18 | 34, 52, 13 |
| Session push p99 before the burst, ms | 223, 35 | 71, 39, 54 |
| In the burst | 598, 87 | 1,016, 164, 549 |
| Parent's push, p50 | 11,534, 32 | 1,688, 5,833, 38 |
| Its p99 | 16,777, 270 | 4,981, 8,258, 1,180 |
| Its slowest logged request | 196, 124 | 255, 127, 268 |
| Ratio of p99s beside `compressible-pushes` | 0.9, 1.0 | 1.2, 0.3, 1.2 |
| Beside `many-forks` | Not finished, 3.2 | 4.1, 3.2, 2.1 |

**The parent's median of seconds is the writer's own backlog.** It sends one push at a time, every 33 ms, and latency counts from the schedule. Once a push takes longer than that on average, the backlog grows without a slow request.
The limiter was not among the main stages of its slow requests: replication took 39 to 44% of their time and the worker 15 to 25%, as for the sessions. The servers used 8.5 to 9.1 of the 12 vCPUs.

Two of the three runs with the changes had an episode of a second or two in which all nodes were slow and gateways queued. Its cause was not found. Neither run without them had a p99 that rose as far above its own median.
