# Listings that do not visit every shard

## Problem

With 8,192 shards a page cost a Raft read round and a Pebble iterator in each shard, and woke every group. The limiter charged
that, so on a busy node a page waited for 0.75 to 2.4 s ([sleeping groups](sleeping-groups.md)).

## The invariant

A page contains every name that was created, and none that was deleted, before the request began. Two caches must preserve that.

| Cache | It is valid while | What changes it |
|---|---|---|
| The set of a node's confirmed leaders | The **term version** of the node, and of each node whose term report confirmed one of them, is the same after the request began | A term, a leadership, a membership, or a replica that stops or installs a snapshot. The version rises before a vote is sent, and a restart makes it random |
| Each shard's next name for a recent page | That set is the same, and the shard's counter of name changes is too | Apply increments the counter under the catalog's lock, whenever it inserts or removes a row of the name or label index |

A new leader needs the vote of the old one or of the reporting follower, so one of the two versions changes first. A write is acknowledged
only after the leader has applied it. No clock takes part: a follower that does not answer within 200 ms only causes the old read round.

## Options

| Option | Verdict |
|---|---|
| The heartbeat's digest as the confirmation | Not built. A sum of 32 bits must not decide safety, and a heartbeat can precede the request |
| One call for each follower's node, with the terms of all shards; a cached gap in each catalog | Built first, and kept for the first page after a change of a term. It wakes nothing, but still cost 2.3 µs for each shard on a busy machine, nearly all in cache misses |
| A second index in Pebble, ordered by name across the shards | Not built. Snapshots, removals and a migration would have to maintain it, two thirds of it belong to followers, and rows since the last checkpoint need another |
| The two caches above | Chosen. A shard outside the page costs the comparison of two numbers in an array, and an element of a heap |

The guess that a few loads for each shard would be free was wrong: the structures of 2,700 shards share no cache line.

## Measurements

Three nodes with `--cpus=2` shared four cores of an overloaded machine, with 8,192 shards and 250,000 repositories. Each row is one run, without other requests.

| | Repeated first page, ms | First one after a start, ms |
|---|---|---|
| Before | 115 to 239 | |
| Term reports and gaps | 26 to 43 | 66 |
| With the two caches | 12 to 56; 7 to 14 for an empty namespace | 322, 339, beside the first rounds of the leaders |

The noise hides the second step's gain. The limiter's charge for a page on three nodes fell from 130 ms to 4 ms, but a page beside other requests was not measured again.
The gateway still builds its tree from every shard, for about 1 ms, and a new prefix or label costs each shard one seek.
