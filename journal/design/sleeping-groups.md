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
