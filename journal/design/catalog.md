# The catalog: an overlay above Pebble

## Problem

Every push changes its repository's sequence number on three replicas. A node holds
600,000 records, nearly all idle, and must restart in seconds.

## Options

| option | outcome |
| --- | --- |
| Write each entry to Pebble | A second log and its compactions for data that the Raft log already holds. A push stored in Pebble measured 116 µs of CPU once compactions are counted; a record alone would be cheaper, but is paid three times. Not built. |
| All records in memory, dumped at checkpoints | Idle repositories cost memory and garbage collection, and each checkpoint rewrites all of them. Not built. |
| Changed rows in a B-tree above Pebble, flushed by checkpoints | Chosen. |

## Decision

A row that is created and deleted between two checkpoints never reaches Pebble, not even
as a tombstone. A checkpoint copies the changed rows, so applying
continues while databases are written. Point lookups use a hash map, because in the B-tree they were 2.5%
of the main job's CPU, and each shard caches 4,096 decoded rows of Pebble. A property test compares a catalog that checkpoints
and restarts at random with one that never does.

## Pins are transitive

The starting design had a flattened fork pin each new ancestor and release the old ones.
Here a fork pins only its direct parent, and a deleted parent keeps its own pin until its
last fork is gone. Flattening then changes no pin and cannot release one early. The cost is
that the deleted links of a chain are collected only when its last descendant is deleted.

## Expiry uses a quorum of clocks

Superseded by [the cluster's time](cluster-time.md).

A TTL needs a clock, and a leader whose clock jumps a year ahead would delete every
repository that has one. The leader therefore samples its voters' clocks every 30 s. Expiry
times count from a value that a majority does not exceed, and are compared with one that
a majority has reached.

## Expiry has its own loop

One loop expired rows and collected deleted forks. Releasing a pin in an unavailable parent shard took the router's 10 s
timeout in every round, and so delayed every TTL of the shard. The regression test found a second defect: a round read
only the first 256 unsettled repositories, so that many forks of an unavailable shard stopped all collection. A shorter
timeout was rejected, because a slow disk would then prevent collection entirely. Expiry now has its own goroutine, and a
collection round visits every repository but skips a parent shard after its first failure.
