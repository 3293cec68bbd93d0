# Many Raft groups on one node

## Problem

A node has about 50 groups and up to 32 peers. It should idle at well under 2% of a core, fail over in
about 1.5 s, and run under a seeded simulation. Earlier experiments with etcd's library showed that:

- a heartbeat round costs 5 to 10 µs per group, which rules out a group per repository;
- sleeping followers keep their lease and elect nobody unless they call `ForgetLeader`;
- a deposed leader's ReadIndex is forwarded and succeeds, so it does not prove ownership;
- one entry takes eight messages, half of them for the commit index.

## Decisions

These were chosen by reading the library, not by building both sides.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The library is never ticked; timers call `Campaign` and `ForgetLeader` | Its own election timer | That draws from `crypto/rand`, so no history could be replayed. Own timers also let the preferred leader campaign first |
| A node heartbeat lists the groups that its sender leads or follows | Orders to sleep and wake | No state to agree on, and a read wakes nothing. A missing item reports a restart or a step-down without a timeout. It costs a few bytes per group |
| ReadIndex outside the library | `RawNode.ReadIndex` | The library asks every follower, and each answer can trigger an append. Own rounds take two messages and are never forwarded |
| Appends without entries are dropped, except probes | Send them | Four messages per entry instead of eight |
| Storage reports entries as written at once, and acknowledgments wait for the sync | Report after the sync | A leader with a slow disk applies what its followers hold, and the library's state can be rebuilt at any time. Stepping down is such a rebuild |
| A snapshot is installed and the library rebuilt on top | Step `MsgSnap` | One path for restart and snapshot. The checkpoint need not list the recipient, so adding a learner forces none |
| Whoever submits work to an idle core runs it | A loop goroutine | No goroutine switch per message |

## Idle CPU

Forty idle node processes with 48 replicas each, on a shared 32-vCPU guest. The figure is the whole node
process, from `schedstat` over 10 to 15 s, one run each. A sampled node had 46 sockets.

| Heartbeats | Median and maximum at load average 77 to 107 | At 11 to 16 |
| --- | --- | --- |
| Each node at its own phase | 1.27% and 1.74% of a core | 2.70% and 3.72% |
| Aligned to the wall clock (kept) | 0.60% and 0.93% | 1.97% and 3.00% |

The first pair suggested that the target was met. On the quiet guest it is missed. The profile is mostly
thread wake-ups and socket reads, not Raft, and aligned heartbeats share wake-ups. The gain will be
smaller between machines whose clocks differ. Skipping the ticks between heartbeats is untried.

## Mistakes

- Without commit-only appends, a learner did not know that it had been promoted when it was asked to
  take over, and the library asks once. The request is now repeated at every tick.
- When all nodes got SIGTERM together, each waited 3 s for a peer to take over. Heartbeats now say
  whether their sender can lead.
