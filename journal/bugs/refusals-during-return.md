# Gateways refused requests while a node returned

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

## Wrong guesses

- 1.5% is one shard in 64, which suggested a shard without a leader. The benchmark did not print its errors; it now prints the first of each phase.
- Goroutines that wait for discards were expected to hold all of the runtime's processors. In a test program, 8 of them on 4 processors
  left the median of a loopback round trip at 0.07 ms.
