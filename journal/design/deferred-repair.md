# Deferred repair

## Problem

One grace period of 30 s served one failed node and a third of them. On six nodes in three zones, the loss of a zone copied all 97 shards
into the other two zones, and copied them again when it returned, because distinct zones take priority. At the stated peak that is an estimated
40 million copies each way, and half as much disk again on every survivor. A planned reboot that outlasted 30 s started the same for one node.

## Invariant

A deferral only postpones moves. It changes no vote, no commit rule and no removal check, so a wrong one costs time or copies and never an answer.
It does not apply to a shard with fewer than two live copies, nor to a replica that was still being received.

The readers of a node's liveness are the planner, the key rotation, the key lease and the status. A deferred node is `Dead` for all of them, and only the planner
and the status ask whether its repair is deferred. Collection, backups and log compaction already treat it like the dead node of a three-node cluster.

## Decision

A node's record has one deadline in cluster time. `gitfleet maintenance` sets it. So does the placement leader at the end of a node's grace period, if at least two
nodes of its zone and most of them are down. The leader clears it when it has passed, so the planner still reads no clock.

| Option | Result |
|---|---|
| A fourth liveness between `Down` and `Dead` | The key rotation and the key lease compare with `Dead`, and would have waited for the zone |
| Defer while the zone is mostly down | Machines start at different times. When half had returned, the other half would have been copied at once |
| A monotonic timer in the leader, like the grace period | Every election would restart 30 minutes, and the status could name no time |
| End the deferrals when the time is unknown | One failed sample after an election would have ended them. They end only after a grace period without any precise reading |
| Override the leader in each node, as for a slow one | The reconciler, the list of settled shards and `balanced` would each need the rule. The planner instead reorders the preferred leaders, which all of them follow |
| Exclude a node in maintenance as a receiver | With four nodes it may be the only one. It ranks like a disk that was recently full |

## Cost

While a repair is deferred, its shards have two voters, and stop if either fails. The default of 30 minutes for a zone trades that exposure against
two copies of a third of the data. Both voters have every acknowledged write. The figure is a judgment, not a measurement.

## A damaged disk beside a deferred node

A node whose disk refused writes counted as one of the two live copies. Its eviction in turn waited for two other usable copies, so such a shard kept one usable copy until the deferral ended, for up to a week.
The map now marks a damaged node, and the planner does not count it. Ending the whole deferral needed no new field, but would copy every other shard of that node too.
Test: `TestFailureDetector_repairsADeferredReplicaBesideADamagedOne`.
