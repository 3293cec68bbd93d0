# Batching syncs and Raft messages

## Problem

The budget for three nodes together is 60 µs of CPU per proposal and 15 µs per read confirmation. With 32
callers, a proposal took 174 µs. The profile gave 22% to log writes and syncs and 16% to socket writes,
against 14% for processing Raft's output. A sync finishes too quickly for large batches to form.

## Options

Clusters of three nodes ran the session benchmark at 2,000 operations/s on a shared 32-vCPU guest.
Alternating runs were useless, because the load average moved between 50 and 190. The variants therefore
ran at the same time, on the same CPUs and disk. Cells are server CPU per operation in µs.

| Load average 70 to 96 | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No pacing | 1,118 | 1,090 | 1,664 |
| Syncs 4 ms apart while 12 groups were active in the last 100 ms | 1,043 | 1,052 | 1,605 |
| Also collecting requests for 1 ms | 1,032 | 1,036 | 1,594 |

Pacing syncs saved 3 to 7%. Collecting requests saved 1% more, and raised the median of an empty fetch
from 2.8 to 4.2 ms in the one run without a backlog. It was added in 145358a and removed in 6e75bbd.

Counting active groups was a wrong guess: one caller that moves between groups also triggered it, and its
proposals took 4.7 ms instead of 0.8. Pacing now follows only a sync that three groups waited for, and
that caller takes 0.7 to 1.7 ms.

| Load average 5 to 12 | Run 1 | Run 2 | Run 3 | Median push |
| --- | --- | --- | --- | --- |
| No pacing | 2,129 | 2,132 | 2,129 | 9.2 to 11.0 ms |
| 4 ms after a sync of three groups (kept) | 2,108 | 2,106 | 2,089 | 10.6 to 11.5 ms |

That saves a third of the syncs and 1 to 2% of CPU, for about a millisecond per push. It was not
measured at saturation.

Three more were tried at saturation, [time-sliced](../measurements/main-job.md#method), and not committed:

| Option | CPU per operation |
| --- | --- |
| 8 ms between syncs instead of 4 | 2% less, but a push is slower |
| Followers apply their entries every 50 ms, all groups together | 2% more |
| At least 0.5 ms between two writes to a peer | No change: under load they are already further apart |

## What remains

A proposal still costs twice its budget with 256 callers, and makes 130 to 200 allocations. Everything
costs more CPU when the guest is quiet, presumably because threads then wake idle virtual CPUs.

## Deferring the leader's sync

At half load a node appends an entry every 3 ms, so nearly each had a sync of its own. Two followers commit an entry
without the leader's disk. These runs used [the method of the thread count](thread-count.md#method), with one thread a node.

| Option | CPU per operation, µs | Kernel threads | Push p50, ms | Push p99 |
| --- | --- | --- | --- | --- |
| Every entry starts a sync | 1,592, 1,593 | 24, 25 | 8.1, 7.6 | 25.3, 17.9 |
| Always 4 ms between syncs | 1,550, 1,552 | 18, 19 | 9.5, 9.6 | 19.7, 19.7 |
| **A leader's entry waits for the next sync of a follower's** | 1,500, 1,548 | 18, 19 | 8.3, 8.2 | 17.9, 18.7 |

The measured prototype waited for up to a tick. The kept form waits for at most 10 ms, and only if the responsive
followers are a quorum and the node has needed another sync in the last 10 ms. So a lone writer and a group with a lost
voter do not wait. A follower with a slow disk adds up to 10 ms to a push, where the leader's disk used to hide it.

## Deferring the slowest follower

That form was replaced. It still sent four messages for each push, made every push wait for the slower of two followers, and, by calculation,
left about a quarter of the leader's entries with a sync of their own.

Now the leader and its faster follower commit the entry. The other follower gets the append afterwards, with the commit index, so it appends and
applies in one pass. The message stays in the connection's queue until another frame goes to that node, the record waits for the node's next sync, and
the acknowledgment again waits for a frame. A tick ends each of those waits.

| Question | Answer |
| --- | --- |
| Which follower is deferred? | The last one whose acknowledgment arrived after the commit. If the leader's own disk is the slowest, there is none |
| What if the other follower or the leader's disk stalls? | The held append is sent after 8 to 16 ms, and the group stops deferring until it sees a late acknowledgment again |
| Can the follower fall behind? | By at most eight entries of up to 16 KiB. Anything else, and every change of membership, is sent at once |
| Why not send at once, with a flag? | A stall would then cost three timeouts in series, on two nodes |

At 100 pushes/s a node, 98% of the appends were deferred and 0.2% timed out. With only pushes, at saturation, a fifth timed out. Against three
syncs a push it [saves 2.5 to 5% at half load](thread-count.md#switching-variants-in-one-cluster), 3 to 5% on three saturated plain nodes, and nothing in
the saturated fleet scenario. It was not compared directly with the form that it replaces.

Wrong guess: that half as many appends would halve the cost of sending them. Their share of the profile did not change. The first write after a
wake-up pays for cold caches, and a second one is cheap.

## Batching under a backlog

At saturation a push takes about 30 ms, nearly all of it in queues, so a longer wait for a shared sync costs little. These variants were switches in one
cluster of four nodes on four quiet vCPUs, which changed every 250 ms. The standard errors are 1 to 1.7%.

| CPU per operation | Saturation | 2,000 operations/s |
| --- | --- | --- |
| The writer goroutine sends every frame, which saves 3 of 25.5 TCP segments at saturation | -1.2% | -0.3% |
| It first sleeps for 0.5 ms; for 2 ms | +0.4%; +3.6% | |
| Always 4 ms between syncs | -3.7% | -0.3% |
| Always 8 ms | -6.4% | |
| No deferral of the slowest follower | | +3.6% |

The mean wait of a goroutine for a thread was mostly below 100 µs at the lower rate, and 100 to 1,000 µs at saturation. Above an average of 200 µs, a node now uses the
writer goroutine and 8 ms, unless only one group waited for the sync or elastic work may be the cause. That saved 2.8% in another run, and 5.0% on three
plain nodes. An interval of 12 ms saved 1.4% more, within the error.

Wrong guess: that the batches lost by letting senders write their own frames were a large part of the slowdown at saturation.
