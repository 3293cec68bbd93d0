# A change of the placement leader restarted every grace period

**Problem.** [At the user's peak](../measurements/peak-on-machines.md), a destroyed machine was still `down` after 75 s, although the grace period is 30 s. Its 247 shards then lost their
leaders when another zone was cut off. In a second case the repair began after 53 s.

**Cause.** Only the placement leader timed grace periods, from the start of its term. A node that is slower than its peers transfers its leaderships, that of shard 0 included, and takes them back
later. The leader had done so 25 s after the failure, and returned 32 s after that. With such a change every 30 s, a repair would never start.

| Option | Result |
|---|---|
| Keep the leadership of shard 0 on a slow node | Rejected. A leader that is too slow marks running nodes as down, and elections have other causes too |
| Store the time of the failure in the map | Rejected. It is a new stored field, and it needs the cluster's time, which may be unknown |
| Each node notes on its monotonic clock when it first saw a node as down in the map | Chosen. A new leader continues from those times |

A new leader still needs its own evidence that the node is down, so a node that returns during an election is not replaced.

`TestFoldReports_newLeaderContinuesAGracePeriod` fails without the change. The fix has not run on separate machines at that load.

**A restart of the leader** still began the periods again, because that node takes shard 0 back and has lost its times. Each report now says for how long its node has had the current record of up to
8 nodes that are down, and the leader adopts the longest duration. It counts only for the same version of the record, so a reporter that has missed a recovery cannot shorten a period. Durations need no common clock.
Only a restart of all nodes begins the periods again. `TestFoldReports_restartedLeaderContinuesAGracePeriod` shows it.
