# Listing repositories

## Problem

Names hash to shards, so a page in name order needs every shard, and a linearizable one needs each leader to confirm its
leadership. The gateway made one call for each shard. `GET /v1/repos` was the worst ratio of the operations table, 4.3 times
the peer's time, and its cost grew with the shard count.

## Options

| Option | Verdict |
| --- | --- |
| One call for each node, which confirms all its shards in one batch and merges their pages | Chosen |
| An index of names for each namespace | Every creation and deletion would write to a second shard, and a busy namespace to the same one |
| No confirmation | A list could miss an acknowledged creation |

The gateway and the node use the same merge. Each source is asked for its expected share plus three standard deviations,
and again only if its last name is inside the page. The old merge asked again whenever the page was not full yet, so the
first shard to answer was read further than needed, and it inserted whole records into a sorted slice. If a node no longer
leads one of the shards, its call fails and is repeated for each shard, which corrects the routes.

## Measurements

Three nodes and a Python client on 4 vCPUs of a busy guest, one request at a time. Cells are the range of three alternating
runs: the median latency, and the CPU time of the nodes, in ms. Getting one repository took 0.9 to 2.1 ms in the same runs.
The call for each node and the new merge were not measured separately.

| Shards | Page | Before | CPU | After | CPU |
| --- | --- | --- | --- | --- | --- |
| 48 | 2 repositories | 2.1 to 3.4 | 3.7 to 5.5 | 1.7 to 2.1 | 2.6 to 2.9 |
| 48 | 100 of 3,000 | 4.1 to 5.0 | 8.1 to 9.8 | 2.4 to 3.3 | 3.7 to 4.9 |
| 48 | 1,000 of 3,000 | 10.9 to 12.2 | 23 to 26 | 7.1 to 7.9 | 11 to 12 |
| 768 | 2 repositories | 14.6 to 16.4 | 40 to 47 | 4.4 to 5.4 | 9.4 to 12 |
| 768 | 100 of 3,000 | 17.3 to 19.1 | 49 to 55 | 4.9 to 6.1 | 11 to 14 |
| 768 | 1,000 of 3,000 | 23.0 to 28.2 | 66 to 76 | 9.2 to 9.9 | 20 to 22 |

About 11 µs of CPU remain for each shard. In a profile with 768 shards, reading the catalogs took 33% (15% in Pebble
iterators), the Raft executor 20% and finding the replicas 10%. A list still needs two network round trips where the
peer reads one directory.

In `bench operations`, which lists two repositories on an idle cluster, three runs of 7 samples for each size gave 1.9 to
2.4 ms before and 1.8 to 2.4 ms after, against the peer's 0.6 to 0.9 ms. Server CPU fell from 3.8 to 5.0 ms to 2.7 to 3.0 ms.
So the table's ratio hardly improved: getting one repository, with the same two round trips, takes 1.4 to 1.6 ms.
