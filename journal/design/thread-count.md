# The number of threads of a node

## Problem

At half of its saturation rate, the fleet scenario cost 679e562 half as much again for each operation as at saturation.
While the Go runtime has an idle processor, it wakes a thread for each goroutine that becomes runnable. The target was 1.5
times the operations per core at half load, with no worse p99. **It is missed**;
[performance.md](../../docs/performance.md) has the result.

## Method

`fleet --sessions 1500 --commits 50 --warmup 2s --duration 6s` ran on 12 of the 32 vCPUs of an otherwise idle guest,
with 12 nodes at 4,500 operations/s, or with three nodes of four vCPUs each at 6,000. The variants alternated. Cells list
every run. The first run of the series, marked *, was also slow in its workers, which no variant changes.

## Each change by itself

| 12 nodes | Server CPU, µs | Kernel threads, µs | Context switches | Push p50, ms | Push p99 |
| --- | --- | --- | --- | --- | --- |
| 1. Start, with two connections a push and three requests a fetch | 1,885*, 1,740 | 25, 25 | 15.8, 17.5 | 8.2*, 6.8 | 26.4*, 15.1 |
| 2. Row 1, and **a sender writes its own frame** | 1,721, 1,713 | 25, 25 | 16.4, 16.9 | 6.3, 6.1 | 14.0, 12.9 |
| 3. Row 2 with one thread, which is handed over before each `fdatasync` | 1,592, 1,593 | 24, 25 | 11.7, 12.2 | 8.1, 7.6 | 25.3, 17.9 |
| 4. Row 2 with **one thread and an asynchronous sync** | 1,442, 1,489 | 101, 103 | 11.4, 11.3 | 6.7, 6.7 | 18.7, 15.5 |
| 5. Row 3, and [**the leader defers its sync**](raft-batching.md#deferring-the-leaders-sync) | 1,500, 1,548 | 18, 19 | 11.6, 11.4 | 8.3, 8.2 | 17.9, 18.7 |
| 6. Row 3 with huge pages for the heap | 1,551, 1,513 | 26, 25 | 12.5, 12.5 | 7.6, 7.3 | 19.2, 19.2 |

| Three nodes | Row 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| Server CPU and kernel threads, µs | 1,180, 1,227 | 1,203 | 1,173 | 1,167 | 1,163 |
| Push p99, ms | 19.5, 19.5 | 17.9 | 21.8 | 23.3 | 17.9 |

- **Frames.** A sender writes a queue of up to 32 KiB itself, and leaves what the socket does not take to the writer
  goroutine. If frames follow each other within 200 µs on average, that goroutine writes all of them, in batches.
- **Row 3** called the runtime's `entersyscallblock` through `go:linkname`. Its latency is worse, probably because
  the serving role moves to another thread and CPU 300 times a second. It was not committed.
- **Row 4** submits `IOCB_CMD_FDSYNC` and waits in the poller. Of its 250 µs, 77 only moved into kernel threads. The kept
  form starts the writeback itself, with `sync_file_range`, and the benchmark now reports kernel threads. `O_DIRECT`
  was not tried, because fetches and checkpoints read entries from the log and would lose the page cache.
- **Row 6** gains 4%, but makes the whole heap resident and has to find it in `/proc/self/maps`. It was not committed.

## Choosing the count

The measured variants gave a usage of u CPUs u + 0.3√u threads. That left the larger nodes three threads of four, which
saved 3% and raised their p99. So only a node below 0.7 CPUs now gets one thread, and a busier one gets 2u.

One thread must not be held by one request. Long streams, the syncs of files and the commits of the catalog ask for all
threads first. For other work the governor sees a saturated thread or a late timer within 100 ms, and the limiter a run
queue within 50 ms. Until then, the runtime preempts such work after 10 to 20 ms. `GOMAXPROCS` cannot change while the
collector marks. The effect of that on a heap of a gigabyte was not measured.

## The kept form

Three alternating runs of commit 9501969, on 12 nodes at 4,500 operations/s:

| | Server CPU, µs | Kernel threads | Context switches | Fetch p99, ms | Push p99 |
| --- | --- | --- | --- | --- | --- |
| 679e562 | 1,689, 1,503, 1,448 | 27, 25, 24 | 15.1, 16.3, 16.4 | 11.5, 8.1, 7.9 | 15.4, 10.9, 10.5 |
| Without the governor | 1,757, 1,625, 1,679 | 21, 20, 21 | 15.9, 16.6, 16.7 | 12.0, 8.8, 9.3 | 15.6, 13.1, 14.0 |
| **With it** | 1,631, 1,413, 1,413 | 60, 53, 52 | 10.1, 11.2, 11.1 | 13.6, 13.1, 14.3 | 17.9, 17.9, 19.2 |

The governor saves 5, 11 and 14%, and adds 2 to 5 ms to the p99. It is kept because that stays far below the limit of 50 ms.
[Two causes of that tail](#the-tail-of-one-thread) were found later.

At saturation this commit needs 30% more CPU than 679e562. That was not divided between the added requests, the other new
work and the changes above, none of which was measured alone at saturation.

## Why the target is out of reach

These are the shares of a profile of row 3, with four nodes on three vCPUs of a busy guest.

| Work | Share |
| --- | --- |
| TLS handshakes, 1.28 for each operation | 27% |
| Validating pushes | 12% |
| Writing and syncing the log | 6% |
| Accepting, closing and the last write of a connection | 8% |
| Reading frames from sockets | 4% |
| The runtime's scheduler, poller and monitor | 8% |
| Everything else: HTTP, tokens, limiter, routing, writes to peers, owner, Raft, applying, collection | 35% |

The skeleton without Git, Raft and clones needed 922 to 1,162 µs on one thread, where 679e562 needed about 2,000. The
target would have left 170 to 410 µs for those three, and validation alone takes about 200.

Two planned changes were built only later, because the profile seemed to bound their gain. `http.ReadRequest` is 1.3%. Starting a
handler's goroutine, with the decoding of its request, is 1.8%, and wakes no thread while there is only one; a handler on
the reader could also stall Raft's messages behind the catalog's lock. Allocation is 8.6%, of which crypto/tls has 3.1 and
no function of ours more than 0.4.

Wrong guess: that the handoff to the writer goroutine caused many of the context switches. Removing it did not change their
number, because the second thread had already been woken for the handler.

## Switching variants in one cluster

Even on an otherwise idle guest with 8 vCPUs, the saturation rate of one binary varied from 3,256 to 4,737 operations/s within
half an hour. So the later variants were switches in one binary, which changed every second. Four nodes ran on four vCPUs, with
client TLS and 500 sessions, at 1,500 or 1,900 operations/s. CPU time includes workers and kernel threads. Its standard error is 2 to 3%,
and 4 to 6% at saturation. Dividing by the generator's CPU time in the same seconds removes some of the drift, so both are given.
The error of that ratio was not computed. Most differences below are within two standard errors.

| Against the kept form, at 1,500 operations/s | CPU per operation | Relative to the generator | At saturation |
| --- | --- | --- | --- |
| Without [deferring the slowest follower](raft-batching.md#deferring-the-slowest-follower), so three syncs a push | +4.9% | +2.5% | 0% |
| Without [reads on the reader's goroutine](transport.md#handlers-on-the-readers-goroutine) | +4.5% | +3.6% | +2% |
| Without [raw system calls in workers](worker-cpu.md#useless-wake-ups) | +3.0% | +1.2% | |
| Without the governor | +8.3% | +6.6% | |
| The writer goroutine sends every frame | +2.0% | -0.5% | -2% |
| Log writes with `O_DIRECT` and `O_DSYNC`, in one `io_submit` | 0% | 0% | |
| No `sync_file_range` before the asynchronous sync | +1.3% | -1.2% | |
| Syncs never paced; always paced | +1.3%; -1.9% | +0.7%; +1.2% | |
| Nothing asks for all threads | -1.9% | -1.3% | |
| One thread, and the writer goroutine sends every frame | | | +2%, and 5% less throughput |

Wrong guess: that `O_DIRECT` would save a third of the log's cost. It moved 15 µs from kernel threads to the node. On this ext4 without
a journal, each sync makes three requests to the device either way: data, inode and flush.

## The tail of one thread

An execution trace showed no request that held the thread for 2 ms. But garbage collection marked for 19 to 35 ms in every 2.4 s,
and an operation passes two or three nodes, so about 3% of the operations met one. `GOMAXPROCS` cannot rise once marking has begun.
The governor therefore predicts the collection from the allocation rate, raises the count and starts it.

With 10,000 sessions there was a second cause. A checkpoint synced each database's journal without asking for all threads, so
each of those syncs stopped the node until the runtime's monitor noticed. Runs with few sessions have no checkpoint.

| All operations | CPU per operation, µs | p99, ms | Median of the p99 of each second |
| --- | --- | --- | --- |
| 500 sessions: **the kept form** | 1,401 | 20.2 | 15.6 |
| Collections on one thread | 1,433 | 21.8 | 17.4 |
| No governor | 1,482 | 24.6 | 14.5 |
| 10,000 sessions: **the kept form** | 1,855 | 31.0 | 21.2 |
| Checkpoints on one thread | 1,886 | 44.5 | 27.8 |
| No governor | 1,874 | 27.9 | 18.6 |

A later run with 500 sessions gave 1,350 µs and a p99 of 24.3 ms with the governor, and 1,421 µs and 18.7 ms without. In another, every variant had a p99
of 77 to 106 ms, presumably because the host was contended.

So the governor still costs up to 6 ms of p99. It saves 5 to 8% with few sessions, but **only 1% in the one run with 10,000**, perhaps because
checkpoints often hold all threads there. A longer run did not confirm that. Two clusters of three nodes, with 7,500 sessions and 1,100
operations/s each, shared five vCPUs for 150 s after a warm-up of 120 s. The one with the governor took 1,465 µs for an operation and had a push p99 of 45 ms,
the other 1,570 µs and 35 ms. That is one run, and it could not divide the kernel threads between the clusters.

## Checkpoints of 8,192 shards held all threads

At half load, [a profile](../measurements/plain-git.md#where-the-time-goes) had 1,906 µs for an operation with 8,192 shards and 1,590 with 192. Wrong guess: that sleeping groups or cache misses
were the difference. Most of it was futexes and the scheduler, because the nodes had two threads for 96% of the time. Each node started seven small checkpoints a second, and each
of those asked for all threads until the next sample, or the one after it. With 192 shards, the same work comes in a few large checkpoints.

The variants were switches in one cluster of 12 nodes on 12 quiet vCPUs, with 30,000 sessions at 3,800 operations/s. They changed every 3 s. Cells are two windows, in each of which a variant had about 9 s.

| Variant | Server CPU, µs | Kernel threads | Time with two threads | p99, ms | p99.9 |
| --- | --- | --- | --- | --- | --- |
| Until the next sample | 1,798, 1,739 | 29, 29 | 96%, 96% | 17, 15 | 28, 23 |
| **For 4 ms** | 1,576, 1,570 | 64, 64 | 14%, 14% | 21, 17 | 44, 26 |
| For 12 ms | 1,612, 1,663 | 59, 58 | | 18, 24 | 34, 64 |
| Nothing asks for all threads | 1,577, 1,510 | 64, 65 | | 33, 24 | 100, 38 |
| Until the next sample, and checkpoints in batches every 3 s | 1,655, 1,525 | 56, 57 | 22%, 20% | 22, 14 | 60, 22 |
| For 4 ms, and those batches | 1,526, 1,508 | 60, 61 | 7%, 8% | 43, 39 | 117, 106 |

The prototype of the batches started only 30 to 60% as many checkpoints in its turns, which flatters it. So a request now lasts 4 ms on a node that otherwise has one thread, and 100 ms on others.
Each further request extends it, which replaces the rule about two consecutive samples. The runtime changes `GOMAXPROCS` 22 times a second instead of 9.

That form alternated with its parent, 0cec0f9, in windows of 30 s. No operation was refused, failed or had a wrong answer.

| Each run | Before | After |
| --- | --- | --- |
| At 3,800 operations/s: operations per core | 588, 576, 608 | 642, 660, 670, or **1.12 times** |
| Kernel threads, µs, which reduce that to 1.10 | 28, 28, 27 | 64, 63, 62 |
| Push p50, ms | 5.3, 5.4, 5.1 | 6.2, 6.0, 6.0 |
| Push p99 | 15, 16, 14 | **22, 19, 22** |
| Push p99.9 | 27, 55, 28 | **116, 46, 100** |
| Fetch p99 | 13, 13, 12 | 16, 15, 16 |
| Fork p99 | 22, 25, 22 | **39, 31, 39** |
| At saturation: operations per core | 783, 802, 813 | 776, 820, 855 |

**The tail pays for it,** as it did when the governor was added, and the p99s stay within their limits. The cause of the p99.9 was not traced. One candidate is a sync that follows a write
of more than 4 ms, so a database's sync now asks again. That was added after these runs, and its effect was not measured.

**A review** measured another candidate: work that calls `RequestAll` once and outlasts the hold. A test program ran the governor and a 2 ms timer at a quarter of a CPU, on four cores of a busy machine.
Cells are the timer's longest delay during the work in ms, as the median of seven trials, for two runs.

| Work after one `RequestAll` | Before | After |
| --- | --- | --- |
| None | 7, 4 | 4, 6 |
| A computation of 40 ms | 6, 5 | **17, 17** |
| A computation of 300 ms | 26, 23 | 29, 21 |
| Eight of those at once | 89, 61 | 105, 90 |
| A blocking system call of 300 ms | 8, 7 | 8, 4 |
| Three goroutines with ten such calls of 10 ms each | 10, 2 | 8, 7 |

The longest delay of all was 190 ms before and 157 ms after. So such work delays a request or a tick of Raft by about 10 to 20 ms for each computing goroutine, until the runtime preempts it
or the next sample adds threads, but it does not stop them. Whether that explains the p99.9 was not shown. The limiter's request after a high scheduling delay is also shorter now.

## The skeleton on the same machine

The skeleton sends the scenario's messages through real sockets, TLS and syncs, without Git, Raft or clones. It was extended with an open loop,
kernel threads, a fetch's request for capabilities, and two syncs a push. Three alternating runs on the guest above gave these µs per operation.

| | 2,000 operations/s | Saturation |
| --- | --- | --- |
| 679e562 | 1,425, 1,376, 1,490 | 1,048, 936, 815 |
| With all changes above, before [the pipes](worker-cpu.md#useless-wake-ups) | 1,429, 1,290, 1,258 | 1,070, 1,144, 896 |
| The target, from the median of 679e562 | 950 | 749 |
| Skeleton with goroutines: one thread at the lower rate, two at saturation | 845, 863, about 900 | 518, 552, 581 |
| Skeleton as an event loop | 820, 750, 662 | 466, 466, 499 |
| Not in the skeleton, by profile: workers, clones, Raft and applying | About 270 | About 190 |

The third figure with goroutines assumes the kernel threads of the other two runs. Push p99 at the lower rate was 21, 20 and 20 ms for 679e562, and 54, 22 and 19 ms now.

At the lower rate, even the event loop with that omitted work exceeds the target. At saturation the skeleton with goroutines leaves about 10 µs for
tokens, routing, the limiter, the catalog and the owner, and the event loop about 90. An event loop would save at most 9% of the present cost, and every
blocking call of the node would have to be rewritten for it. It was not built.

## The result on four nodes

Commit 690ee64 also has the pipes and [batching under a backlog](raft-batching.md#batching-under-a-backlog). It alternated with 679e562 on that guest, in windows of 8 s.

| | 679e562, µs per operation | 690ee64 | Operations per core, by medians | Push p99 in ms, 679e562 | 690ee64 |
| --- | --- | --- | --- | --- | --- |
| 2,000 operations/s | 1,162, 1,213, 1,231, 1,101 | 987, 1,192, 1,171, 1,175 | 1.01x | 10, 13, 12, 11 | 13, 16, 15, 15 |
| Saturation | 922, 756, 975, 1,030 | 780, 891, 945, 901 | 1.06x | 67, 57, 71, 79 | 51, 57, 67, 58 |
| Three plain nodes | 396, 386, 345, 360 | 378, 366, 394, 371 | 1.00x | 40, 39, 36, 37 | 37, 37, 38, 38 |

One hot repository may have become slower. Over seven alternating runs it took 2,604 pushes/s, and 2,734 without the deferral, the pipes, the new
cache policy and the batching. Switching the deferral, the policy, the batching or the size of the pipes alone changed it by at most 2%.

## The behavior in release 0.5

### Threads

The goroutine that reads an advertisement or fetch request from another node also answers it, if the catalog rows, refs and packs are in
memory. It checks the follower's term against state that Raft publishes. Before any wait, it passes the connection to another goroutine.

One executor runs all Raft groups. When it falls behind, it divides the appends of their steady replicas among several goroutines (`multiraft/core/lane.go`).

A node that uses less than 0.7 CPUs runs its Go code on one thread, so a message is read, handled and answered without
waking another (`support/threads`). The log then syncs through Linux's asynchronous I/O. More load, a backlog, a long stream,
a checkpoint or a garbage collection of the heap adds threads, up to `--cpus`. Code in the node that computes or waits for a disk for milliseconds calls `threads.RequestAll` first.
