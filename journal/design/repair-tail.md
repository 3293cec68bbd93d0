# The tail during a repair and a return

## The problem

[With its share of a node](repair-share.md), a repair raised the sessions' p99 to 217 to 688 ms, and a returning node [caused refusals](../bugs/refusals-during-return.md), while half of the cores were idle.

The evidence is from execution traces of two nodes and from the stages of each request above 40 ms. `bench repair` ran with 15,000 to 19,000 replicas, nodes of 2 CPUs and about 1,300 operations/s,
on 5 cores of a busy machine. The timings from there are leads, and the counts are evidence.

| What the slow requests waited for | Evidence | Change |
|---|---|---|
| A processor | In 12 s of repair, 8 or more goroutines were runnable for 3.9 s. Copying kept a processor for up to 22 ms at a time. In 8 s of a return, `unlink` kept one for 2.5 s | Each read, verification, write and removal of a file, and the export and import of a catalog, has a [spare processor](spare-processors.md). With those of the log and the checkpoints, the backlog fell to 0.2 s in 10 |
| The first `syncfs` | It wrote the machine's 300 MB of dirty pages. Syncs of the log took up to 192 ms, nothing was copied for 4 s, and most slow requests of the repair ended in those seconds | `durable.Batch` syncs each file by itself, eight at a time, while over 128 MiB are dirty. The files that a snapshot keeps get one sync instead of one for each 256 |
| The Raft executor | A follower that catches up was sent a window of 1 MiB for each group, about 1,500 entries, and the leader reads each from its log in the executor. A trace had 11,344 such reads | A busy leader reads 128 applied entries for each acknowledgment, proposal or heartbeat |
| A cold leader that was still receiving | On six machines, 55% of the slow requests' time was in calls to the receiver. It got 1,104 leaderships during the repair, and gateways repeated 800 calls a second | A busy leader hands over only when the target has no replica left to receive, for at most 10 minutes, and at a random time within 3 s. A return replaces the preferred leader only if the balance needs that |
| Garbage collection, TLS and the network | A database with only a journal is 16 KiB of constant pages and about 1 KiB of its own. Each batch allocated over 2 MiB | The source omits those pages if the receiver names their checksum. The receiver reuses its buffers |

## On a quiet machine

`bench repair --duration 3s --warmup 1s` ran on one growing data directory with a grace period of 5 s: four nodes with 4 CPUs each on 16 vCPUs, 93,000 to 110,000 replicas on the lost node, and 10,500 to 13,000 operations/s.
f8585e45 alternated with 1b831729, which adds the five changes above. Both have the spare processors of the log and the checkpoints, and the new admission. The changes were measured only together.
The host withheld 46 to 94 CPU seconds from the third run before and from the second and third after, and at most 5 from the others.

| | Before | After | Required; goal |
|---|--:|--:|--:|
| Repair, replicas/s | 10,181; 6,911; 7,112 | 11,968; 8,676; 6,649 | 7,000; 14,500 |
| p99 during the repair, ms | 37; 55; 111 | 133; 41; 74 | 50; 25 |
| p99 during the return, ms | 53; 27; 885 | 36; 39; 688 | 50; 25 |
| Return until balanced, s | 10; 14; 24 | 9; 12; 15 | |
| p99 until a restarted node is ready, ms | 152; 85; 172 | 43; 172; 217 | 50; 25 |
| From then until balanced, s | 26; 38; 41 | 3; 4; 5 | |
| Refused in any phase | 0; 0; 0 | 0; 0; 0 | 0 |

So the refusals had ended with the other changes, and **these runs do not show a shorter tail.** It was no longer spread over a phase, but came from bursts of 0.5 to 2 s. Two had causes that were then removed. No run on the quiet machine has followed.

| Burst | Evidence | Change |
|---|---|---|
| The first half second of a repair, when the sessions resume | It had 1,026 of the 1,094 slow requests in the run with 133 ms. The nodes had been idle, so the repair ran without a limit, and the limiter's rate takes many windows to fall | Beside frequent requests, a repair takes spare tokens only from a rate up to its share. In the limiter's simulation, its use in the first 200 ms fell from 7.0 to 0.17 CPUs |
| Seconds of a return | `replicate` was 170 ms of each slow request, on all nodes. A returning node read the packs of its bases without a limit, and each run added 100 MB of packs. In a test program, eight such readers raised the slowest sync of a log from 10 to 56 and 117 ms. That this was the burst is an inference | A node verifies bases at 256 MiB/s, one chunk at a time, unless a push waits for the pack |

## What stands in the way

- The first half second after the kill has most slow requests of the restart. The sessions then resume on new leaders, which have no actors.
- A node that leaves a shard unlinks its packs at once. With the mount option `discard`, eight such streams raised the slowest sync of a log to 29 and 46 ms. Small files did not: 11,000 unlinks a second left its p99 below 3 ms.
- A repair adds 3 to 4 cores to the sessions' 7.8, and the same nodes saturate at 12.5. That is about 330 µs for each replica, with the packs, the log since the checkpoint and the catalog. The limiter is charged less than half of it, so 14,500 replicas a second do not fit beside half load on three nodes.
- With 2,048 shards of 10 databases on 5 cores, the placement rounds took 11% of a node's CPU, more than the copying, and requests waited up to 29 ms for the mutex of the directory.

## The invariants

- Every file is still verified whole, after the receiver has added the omitted pages, and is synced before the catalog is stored. Both kinds of sync are durable, so the count of dirty pages affects only speed.
- A short answer of the log to Raft is only a slow link. It applies to a leader's applied entries, so never to those that Raft hands to the application.
- A transfer that a move, a drain, maintenance, a full disk or a slow node requires is never delayed.

## How to sync

One process wrote 3,840 files of 17 KB in groups of 60, beside a writer of a log, on ext4 without a journal. These are three runs of each, after a `sync`.

| Method | Files/s | CPU for each, µs | Writes; flushes for each | The log's p99, ms |
|---|--:|--:|--:|--:|
| **`syncfs` for each group** | 7,334 to 9,263 | 56 to 77 | 1.2; 0.2 | 2.3 to 4.8 |
| `syncfs` for four groups | 8,186 to 9,708 | 52 to 60 | | 7.3 to 9.1 |
| `sync_file_range` for each file, `syncfs` for four groups | 8,017 to 8,697 | 86 to 94 | | 3.1 to 5.8 |
| `sync_file_range`, then `fdatasync` for each file | 3,261 to 4,686 | 95 to 176 | 3.8; 1.4 | 2.2 to 3.0 |
| **The same on 8 threads** | 5,145 to 6,046 | 145 to 153 | 3.5; 0.6 | 2.6 to 16.7 |
| The same on 20 threads | 4,842 to 6,813 | 163 to 187 | 3.1; 0.5 | 2.7 to 5.0 |

No method wins everywhere, so the batch chooses between the two in bold.

It first had a bound of 32 MiB, and synced one file at a time. On 14 machines that lost 219,000 replicas, the p99 of the repair was then 191 ms beside a control of 170, and had been 278 on 12 others before.
But three receivers with idle cores copied 5,700 replicas a second instead of 9,400. A receiver's profile had only separate syncs. A loaded node usually has more dirty pages than that: the quiet machine had 25 to 105 MiB before a repair. The present values have not been measured on machines.

## Wrong guesses

- Forced checkpoints before a copy: a leader offers the checkpoint that it has. The cost is in the log that follows it.
- The bound of 1 MiB for each `syncfs` was taken for a bound of the writeback. It bounds only the repair's own pages.
- Pauses of a shard by its membership changes did not appear in the stages.
