# Sleeping groups

The shard count is fixed when a cluster is created, so the default has to suit 3 machines and 1,000. With 8,192 shards, three nodes
each held 106,592 goroutines and 958 MiB, used 0.34 cores when idle and twice the CPU for an operation, and failed over in 5.9 s.

## The invariant

A replica sleeps only while no tick would change it, and no claim or support from it would change another replica. Sleep affects progress alone:
a heartbeat that stands for a support refreshes a timer and repeats appends. It confirms no read, acknowledges no entry and grants no vote.

| What else uses a sleeping replica | How it stays right |
|---|---|
| Truncation, erasure, paced checkpoints | A heap orders the sleepers by their first unsaved entry. Its top takes part in both loops |
| Copies of uncommitted tails | A sleeper has applied its last entry |
| Retention for a lost follower | The leader stays awake for those 90 s |
| Elections, demotion, hand-over | A late heartbeat, bad health on either side, a restart or another digest wakes the peer's replicas |
| Status, promotion | The followers' timers are credited from their nodes before use |
| Upgrade | The digest is in bits of the heartbeat's flags that release 06eae7c ignores and sends as 0, so nothing sleeps beside it |

## Options for the heartbeat

| Option | Verdict |
|---|---|
| A handshake in which the leader puts each group to sleep | Not built. A lost or late message leaves the two ends in different states, and each such case needs a rule |
| A digest that includes the commit index | Not built. Under load it differs at almost every heartbeat |
| A digest of shard, leader and term, over awake and sleeping groups | Chosen. It changes only with a leadership or a membership. On a difference both nodes wake the pair's groups, which is the earlier protocol |
| A digest for each of 256 buckets | Not built. While shards move, some digest always differs, and the first three nodes spend about 0.15 cores on claims. Buckets would avoid that, for 1 KB in each heartbeat |

An explicit support wakes the leader, and a claim that changes nothing wakes nobody. If both woke their receiver, the two would never sleep together.
In the simulation, groups fell asleep 17,828 times during the faults of 300 histories, and every history must end with all of them asleep.

## What else cost something for each shard

| Cost with 8,192 shards | Change |
|---|---|
| 13 goroutines for each replica | `wait.Task` has a timer between its rounds, and state machines run on a pool. Removing seven, with sleep, took a node from 958 to 499 MiB; the owner's six took it to 277 MiB |
| Each placement round read every group's status four times | A round visits the unsettled shards: those whose record, leader or membership changed, or that still need a step |
| Five owner loops every 30 s; a scrub a minute; a disk check every 5 s | The idle period grows above 256 leaderships on a node. The node paces the other two |
| Checkpoints every 150 s instead of 300, because `checkpointTicks / activeCount` is 0 | A credit, released every 3 s |
| With a node down, every leader stayed awake for its learner: 0.26 cores in ticks and placement | The node keeps one retained offset for each silent peer |
| The clock asked every group whether it has one voter, for each sample: 0.35 s in a failover | A counter in the core |
| 1,280 attempt records and 4,096 cached rows for each shard: gigabytes after some days. Found by reading, since no short run shows it | 32 records from cluster version 5, whose time one wrong clock cannot move. If it moves anyway, a failover can answer 504 sooner. The rows share 524,288 for the node |
| A forced recovery called every shard from every shard: 200 million calls | The shards of a node share each sweep. From one survivor, the command took 7.4 s and the last shard had its pins 3 s later |
| A listing decoded three records in each shard, and one moved shard split the batch into single calls | Scans stop at the page's last name, and a failed batch is halved |

One guess was wrong: the elections are not most of a failover's work. 8,192 demotions and five first rounds for each new leader followed them, and are now [paced](../bugs/slow-demotions.md).
Replicas also woke when a heartbeat was merely late, which lengthened the ticks before the timeout. They now wake at the timeout. The gains of these three changes were not measured separately.

## Results

These are from a quiet 32-core machine, with three alternating runs. Three nodes with `--cpus=2` shared five cores, with 1,000 sessions at 1,000 operations/s.
Beside them ran `bench fleet --sessions 5000 --duration 20s`, whose window has no paced checkpoint. The host delayed half of the runs. One run with 48 shards had no load.

| | 48 shards; 192 in the fleet | 8,192 | Target |
|---|---|---|---|
| Fleet, operations/s per core | 878, 824, 927 | 818, 783, 922 | 1.1x; the medians differ by 1.07x, and the quietest pair by 1.005x |
| Three nodes, µs for an operation | 963, 972 | 993, 1,034, 982 | 1.1x |
| MiB of a node: idle; loaded | 61; 140 | 245; 360 | 400 |
| Idle cores, 2 to 8 s after `init` | 0.006 | 0.12, for the first rounds of all leaders | |
| Idle cores once those and the checkpoints have ended, on a busy machine | 0.011 | 0.007 after 100 s; 0.05 after 50 s, during the checkpoints | 0.05 |
| Slowest operation after a kill, s | 1.36, 1.48 | 1.88, **2.08**, 1.49 | 2 |
| First page of a listing: idle, on a busy machine; under load | 3 ms; 5 to 21 ms | 34 to 96 ms; **0.75 to 2.4 s** | 100 ms |
| Healthy after `init`; ready after a restart, s | 0.8; 1.0 to 1.8 | 3.3 to 4.1; 3.6 to 4.6 | |

Growing from 3 to 100 node processes at 500 operations/s failed none of 51,993 operations, with a p99 of 229 ms. The run ended after 107 s with three quarters of the moves done,
so **even owners were not observed**. The planner alone ends with 81 to 85 leaderships for each of 100 nodes, and 7 to 9 for each of 1,000.

## What stands in the way

- **A listing, an audit read and a namespace's usage still visit every shard,** for about 11 µs each: a confirmation of the leadership and a Pebble iterator. The limiter charges the
  gateway 130 ms for that, and beside small requests grants as little as 2.5% of the CPUs, so a page waits for about a second. Removing it takes an index of names
  for each node, and one confirmation for each node pair. The digest cannot be that confirmation, because a 32-bit sum must not decide safety.
- **Revoking a namespace token writes an entry in every shard,** because each shard checks it when a write is applied. A reader of the audit log costs each shard an entry every 30 s.
- **A move costs about 70 ms of CPU across 100 nodes,** almost without data. On the receiver, the largest parts are a TLS handshake for each snapshot and a table that Pebble ingests. The budget of moves shrinks with the fullest node, so the rate fell from about 270 to 120 a second.

All three shrink only with fewer groups, which is what splitting would give. It would take a logical partition in `RepoID`, `TokenID` and `ExtentID` and a map from ranges of partitions to groups;
a split entry that divides the catalog's rows, attempt log and files at one index on every replica; a child group that starts from that index, with the stale-disk rule covering a replica
that missed the split; and feed cursors, audit positions, upload ids and pins that no longer name a group's log index.
