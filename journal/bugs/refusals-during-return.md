# Gateways refused requests while a node returned

The first changes below bounded three loads of a move, but refusals returned in two of three runs after them. [The cause](#the-cause) was found later.

## The problem

In `bench repair` with 207,748 replicas, 12,738 operations of other repositories were refused while the repaired node returned.
With 129,000 replicas it was 3,336, and 796 during the repair. Each was a 429 of the class `initial`, and one gateway sent 99% of them.
So no shard was unavailable: one node was saturated for more than 2 s, although the servers used only 7.2 of 16 cores on average.

Three parts of a move ran at full speed on nodes that serve clients, and the limiter knew of none of them.

| Work | Size | Now |
|---|---|---|
| The node that leaves a shard unlinks its databases, for up to 8 shards at once. With the mount option `discard`, each unlink is a command to the device | Thousands of files for each shard | `Destroy` renames the directory. One task of the node unlinks the files as elastic work |
| The export and import of a catalog | The shard of a namespace's feed has a row for each push | The receiver charges the bytes to the limiter, and starts the writeback of each MiB |
| The syncs of up to 24 batches of databases | Up to 4 MiB each, and they ended together | [One MiB at a time](../design/repair-share.md) for the node |

The repair itself now also yields to saturation, whatever causes it.

## The invariant

A file in `repos/discarded-*` belongs to no replica and no base. Nothing reads it, and a salvage does not list it. The task also runs
at each start, and has the minimum rate of elastic work, so purged data does not stay. Below 1 GiB of free space nothing is deferred or paced.

## What remained

Of three runs with 67,000 to 93,000 replicas, the code before the changes had no refusal, and the code after them had 0, 842 and 939.
Two runs of a prototype with about 140,000 had none during the return. The host withheld about one vCPU in five of the first six, and 7.7 in the other.

Both bursts lasted 1 to 2 s and came from one gateway, the same as before the changes. Its queue delay had just risen from 1 ms to 12 and 16 ms.
One followed a second in which that node used 3.4 of its 4 CPUs while a catalog of 20 MB was being imported. The other came after the last
move, while files were being removed and leaderships balanced, 2 s after the mean sync of the log had risen from 1.7 to 3.9 ms.

So those three loads are not the whole cause. An open loop turns any stall into a backlog, and a gateway refuses once that has lasted 2 s.
Why one node is slower to clear it is not known. The candidates are the leadership of the namespace's feed, an uneven number of leaderships,
the activation of actors after a transfer, and Pebble's compactions. The next step is a profile of that node, started when its queue delay rises.

## Wrong guesses

- 1.5% is one shard in 64, which suggested a shard without a leader. The benchmark did not print its errors; it now prints the first of each phase.
- Goroutines that wait for discards were expected to hold all of the runtime's processors. In a test program, 8 of them on 4 processors
  left the median of a loopback round trip at 0.07 ms.

## A probable mechanism

An independent model-run test of the limits got about 5,000 refusals at half load without any fault, in 3 of 3 runs, while nodes checkpointed 40,000 to 50,000 new forks.
`writeDurably` calls `fdatasync` for each database in the node's process, and those short calls keep their Go processors. The limiter takes the scheduling delay for saturation.
A build that released the processor had no refusal in one run. That test did not reproduce the refusals during a return, so the link was an inference.

## The cause

Execution traces of a return confirmed it. One `unlink` after another kept a processor for 2.5 of 8 s, and the syncs of a checkpoint another for 1.5 s, while goroutines queued.
The second wrong guess above was therefore right: the test program had measured a median.

**Invariant:** background work that waits for the disk, or runs for milliseconds, does not take the processors of requests. Such calls now get [spare ones](../design/spare-processors.md), and so do
[the steps of a repair](../design/repair-tail.md). Six runs with 93,000 to 110,000 replicas then had no refusal in any phase. None had 200,000. The tests are those of `internal/support/threads`.
