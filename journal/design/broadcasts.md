# Requests that touch every shard

## Problem

On 950 machines, release 679e562 took 6.0 s for a gateway's first listing and 7.8 s to revoke a namespace token. A listing
called each node and a revocation each shard, 64 at a time, and both first had to connect to every node.

## Options

| Option | Verdict |
| --- | --- |
| More calls at once | Not built. One gateway would make 950 TLS handshakes at once and keep the connections |
| A tree of fixed fan-out over the sorted node list | Not built. It has two levels, but nearly every edge is a new connection |
| Keep namespace revocations in one shard | Not built. Every request with a namespace token would need a second confirmed read |
| A breadth-first tree over the nodes that share a shard | Chosen. Raft's heartbeats already keep those connections open |

The gateway computes the tree from its placement map and sends each child its subtree, so nodes need not agree on the map. With
the initial map of up to 1,000 nodes, a test holds the depth to five. If a child fails, its parent calls the grandchildren.
Nothing is retried inside the tree: shards that did not answer are reported to the gateway, which calls them directly with the
ordinary failover rules. A node of 679e562 is simply a child that fails.

A listing asks each shard for its share of the page plus three standard deviations, and each node keeps only the first names of
what it merges. The gateway sees from the merged page which shards reached their limit inside it, and asks those again for four
times as many. That replaced a merge with follow-up calls on both the gateway and the node.

## Measurements

One machine with a load average of 30 to 70, 300 repositories, pages of 100, two runs of each. Cells are the nodes' CPU time for
one listing, in ms. [Scale](../../docs/performance.md#large-clusters) has the figures of separate machines.

| Nodes, shards | 679e562 | Tree, one call for each shard | Tree, one batch on each node |
| --- | --- | --- | --- |
| 3, 48 | 4.5 to 5.7 | 7.7, 7.9 | 5.0, 5.4 |
| 3, 768 | 13.8 to 14.5 | 44, 50 | 15.0, 16.5 |
| 40, 640 | 51 to 62 | 86, 90 | 65, 73 |

The first version confirmed each shard in a goroutine of its own, on the guess that the Raft executor would batch them anyway. It
cost up to three times the CPU, so the batch stays. Revocations use separate proposals, which share a log sync.

Deleting a namespace lists through the tree, but still deletes each repository of the page with a direct call.
