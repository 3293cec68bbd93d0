# One Raft executor

All groups of a node share one executor, so its share of the CPU bounds the cores that a node can use. **That ceiling remains.**

| Measured once on a quiet 32-core machine, with `bench fleet --sessions 2000` | Result |
|---|---|
| One node on 4 cores; on 16 | 636 µs; 716 µs for an operation, which is 1.13x. The target was 1.15x, and the goal 1.05x. It used 14.6 of the 16 |
| The executor's share of a node's profile, with three nodes and 8,192 shards | 4.6%, so a ceiling near 22 cores. With 48 shards it was estimated at 35 |
| The same on a busy machine, with `--pool-connections`, as through a proxy | 9.5%, so a ceiling near 11 cores |

A single node replicates nothing, so the first row understates the executor's work. A node with more cores may also batch more, which the estimates ignore.

| Option | Verdict |
|---|---|
| Send outside the executor | Not built. That was the first guess, from a lightly loaded node where writes were 60% of the executor. At saturation they are 0.3 of the 4.6 points, because a busy connection already has its own writer |
| Less work for each message | Not built. No part dominates: `Ready` and its handling take 1.6 points, `Step` 0.9 and allocation 0.5. With thousands of groups, each entry finds its group out of the cache and shares no `Ready` |
| Several cores and logs, with `shard % count` choosing one | Not built. Both ends of a batch need the same count, so small nodes would send that many heartbeats and syncs. A count for each node needs batches that are divided on arrival, and a migration of the log |
| Several cores over one log and one session for each peer | The next step. `Node` would divide into the shared part (peers, log offsets, compaction) and partitions of replicas, each with its own executor and output buffer. The order of batches, which the stale-disk rule needs, and the check for missing claims must then span partitions |
