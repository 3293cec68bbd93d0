# The placement planner

## Problem

With 16 shards a machine, a node holds 48 replicas. Placed at random in a large cluster, they give
it about 96 replica peers: three times the intended heartbeats and connections, and more node pairs
whose joint failure stops a shard. Too few peers concentrate a failed node's leaders and repair
traffic. The target is 16 to 32 peers, with distinct zones, balance and few moves.

## Options

| Option | Outcome |
| --- | --- |
| Rendezvous hashing of shards to nodes | Not built. It needs no state, but it is random placement, with no bound on peers or on concurrent moves |
| Consecutive nodes on a ring | Not built. It gives 4 peers, so two nodes take over all the leaders of a failed one |
| Nine replica sets a node at creation, then greedy moves with a cost for each new peer pair | Chosen |

The cost function ranks a zone conflict first. A peer pair beyond 32 costs as much as 16 replicas of
imbalance, and a pair beyond 16 as much as 2. The peer limit is a cost, not a rule, so that it never
blocks a repair. Nodes within 5% of the mean replica count cause no move.

## Results

The planner ran to convergence with `--max-moves` 8, and every move completed at once. These are
single runs on one core of a busy 32-vCPU guest. `go test -v ./internal/cluster/placement/plan` repeats the
first three rows.

| Event | Moves | Replicas a node | Leaders | Peers | Time, all rounds |
| --- | --- | --- | --- | --- | --- |
| Create 999 nodes in 3 zones, 16,000 shards | | 48 to 49 | 15 to 17 | 18 | 0.18 s |
| Add one node | 45 | 45 to 49 | 15 to 17 | 18 to 21 | 0.31 s |
| One node dies | 48 | 45 to 51 | 15 to 17 | 17 to 21 | 0.05 s |
| A zone dies | 16,001 | 71 to 74 | 23 to 25 | 15 to 23 | 2.1 s |
| The zone returns | 16,177 | 46 to 50 | 15 to 17 | 17 to 29 | 9.9 s |
| 3 to 9 nodes, 48 shards | 93 | 15 to 18 | 5 to 6 | 6 to 8 | 1 ms |
| 10 to 100 nodes, 1,600 shards | 4,293 | 47 to 51 | 15 to 17 | 11 to 31 | 1.4 s |
| 500 to 1,000 nodes, 16,000 shards | 22,574 | 45 to 51 | 15 to 17 | 13 to 28 | 53 s |

One round on a balanced map of 999 nodes takes 26 ms, and runs only when the map has changed.

## Misses

- After large growth some nodes have 11 to 15 peers. No move is made for the peer count alone.
- Balancing scans every replica for each move. Doubling a 500-node cluster costs the placement
  leader 53 s in total, and it commits no liveness change while a round runs.
- With zones of unequal size the initial map is outside the tolerance (42 to 53 replicas on 100
  nodes), and the planner corrects it with 25 moves right after creation.
- A move is not cancelled when its dead source returns. It completes, and balancing moves replicas back.
