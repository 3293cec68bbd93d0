# Five voters for shard 0

## Problem

Every repair needs a leader of shard 0. With three voters, it had none after two losses a second apart, after one loss and a restart, and after a full outage
with one machine missing, so the shards that still had a majority were not repaired either.

Five voters survive the first two, and the leader then demotes the lost ones. But under the [stale-disk rule](stale-disks.md) they make the third worse,
because five machines instead of three must return. So three of the other four reports have to suffice.

## Invariant

With at most one stale disk, no vote or acknowledgment that the disk has lost helps to elect a leader or to commit an entry after its replica has rejoined,
unless that replica's floor covers the entry.

## The model

`omitted_report_model_test.go` explores every state of five voters, of which two campaign and one loses its disk and rejoins with any three reports.
Each leader appends one entry. The table has terms up to 3; the test uses 2, which finds the same violations.

| Rule | Result | States |
|---|---|--:|
| Three reports suffice, because every majority contains a reporter | Two leaders in one term. The omitted voter has the lost vote, and gets a third one later | 1,313,297 until then |
| The same, and a pre-vote raises the voter to the preceding term | The same | 2,025,572 until then |
| The reporters first store the highest reported term plus one | A violation, found with terms up to 2. Pre-votes raise no term, so the omitted voter can be any number of terms ahead | |
| Both | No violation | 5,438,941 |

So the rule as first stated was unsafe. A margin of two terms seemed necessary and is not: an acknowledgment in the next term needs a leader of it, whose election a reporter would have seen.
The model's first check was wrong too. It counted the entries before a committed one as committed in their own terms, which is the case of figure 8 in the Raft paper.

## Found by reasoning

The model has a fixed membership. The simulation has changes, and its fault `restart_all_but_one` resumed 307 replicas without a report in 400 histories.

| Counterexample | Rule |
|---|---|
| Four voters have the same majority of three. But a fifth that does not know of its removal is a second silent voter, and wins with the omitted one and the lost vote | At least five committed voters |
| A pending change may have been committed | It must leave at least four |
| Two disks are empty, and formed a majority with the omitted one | The replica then waits |
| A reporter stores the term, answers, and loses the term in a power loss | The report and a granted pre-vote wait until the term is durable |
| A grant for term T [arrives late](../bugs/delayed-pre-vote.md), and the library counts it for T + 1 | Only grants for the next term count |
| The request could carry a replica into a recovery epoch that it has no report of | The term is stored only within the replica's epoch |

## Rejected

| Option | Reason |
|---|---|
| The reporters ignore the omitted voter until it has reported | That promise must outlast their restarts, so it needs a stored form, or an election at every restart |
| Jump to a far term, as a forced recovery does | Two stale histories can choose different jumps, and the lower one is then no bound |
| Use the rule at once | It deposes a leader, which would demote the silent voter anyway. A replica waits 2 s, and not at all beside a leader |

## Limits

A shutdown that takes longer than 2 s demotes the first nodes, and the remaining voters then need all their reports as before. Data shards keep three voters, so those of a
missing machine wait for it. The status, the log and a metric name the command for that. Finding it calls every node, so above 32 nodes only the replicas of shard 0 log it.

With exactly five nodes, a dead or draining one has no replacement. The planner then drops its replica, and returns to five when a fifth node can hold one.

With zones of 3, 1 and 1 nodes, five voters put a majority into one zone, and so did the four that remained of 2, 2 and 1. The loss of that zone then stopped shard 0 alone.
The planner keeps three voters there. The planner's property test had exempted shard 0 from its check of the zones, and checks it again.

Moves can give any shard five voters for a moment, so no report is omitted below cluster version 5.

With five voters, `test/storm` failed once beside a fault run on the same four overloaded cores: no placement leader was reachable for two minutes after the loss of the first.
It passed on quieter cores, where that phase took 8.7 s. Overloaded cores are a known cause, but the share of the two further voters was not measured.

A run beside six busy loops on four cores repeated the failure, after the restart of all nodes. Shard 0 elected leaders and committed throughout, but four of its voters led in turn,
and voters were demoted 14 times in 150 s. Two of those leaders marked 906 and 403 running nodes as down, and the test's process then ran out of file descriptors.
So it is a [collapse of the reports under overload](../bugs/overload-opens-connections.md), and no failure of the elections. Whether the five voters or the transfers off a slow node make it likelier is still open.
One run of 6721651 under a similar load had not finished that phase either when it was stopped after about 90 s.
