# Two nodes that return after a forced recovery

Superseded by [banned disks](../design/banned-disks.md).

The documents admitted that they form a second majority. A scripted Raft test showed more: they learned the survivor's term from a
rejection, and elected a leader above it with the dropped log. The script then never became idle.

A replica that receives a later recovery epoch now restarts the stale-disk rule and awaits the sender's report. It so learns
the new voters, stops campaigning, and copies the recovered history.

The first fix exempted every message of a voter, because a forced removal begins epochs among voters. An independent model-run test then paused
two nodes, which never demoted the survivor, and lost 19 of 24 pushes that followed the recovery.

## A restart forgot the recovery

- **Found by** a scripted Raft test, and repeated with three processes: every node then served the dropped tip.
- **Cause:** The survivor's term was durable, and its voters were only in memory. After a restart the two waited for it for a second, and then elected a leader above its term.
- **Fix:** A report that names a commit of a later epoch is stored, with its voters, in the shard's tombstone record. The replica repeats them in its own reports, awaits those voters after a restart, and, if they exclude it, votes only for logs that have the commit. Earlier releases read the record and ignore it.

The recovered history can be replaced only by a leader of a higher term, so no node may get a term of the epoch without that record:

| Source of the term | Rule |
| --- | --- |
| A Raft message | It only starts a round of reports. The exemptions for first elections are gone |
| The report of the survivor that rewrites the membership | It names the commit. The survivor does not report until that is durable |
| The report of any other node, also an empty one | It passes the record on |
| A second survivor's own epoch | A voter without a surviving majority begins none, and awaits the rewrite |

Two forced recoveries that never meet still compete, and the higher epoch wins. If they meet, a log of an earlier epoch does not rewrite the membership.
The vote fence compared indexes of different epochs, which blocked the election after a second recovery; it now has an epoch.
`recreate-shard` draws its epoch without reports, so it moves above any commit that it then hears of.

**Cost:** One round of reports in each voter of a first election. If the survivor is lost before the two have copied its history, they need another `force-recover`.

**Tests:** `TestForceRecover_returningMajorityDoesNotReplaceTheRecoveredHistory`, `TestForceRecover_restartedMajorityElectsNoLeaderWhileTheSurvivorIsUnreachable` and those after it.

## What other nodes can tell them

The argument below holds only if the two hear from nobody. They also serve beside other running nodes while the survivor is down, because only holders of the shard tell them of the recovery.
And two of five nodes renewed each other's [key lease](returning-node-accepts-retired-token.md).

- From cluster version 4, a shard's leader reports a commit of its epoch, and the placement map records it. Stopping the replicas of earlier epochs with that record [failed three times and was undone](epoch-record-admits-stale-disk.md), so that case is open.
- A node answers clients only after it has exchanged maps with the placement leader, a node that has a lease, or a majority of up to 16 members.

**Cost:** Half of the nodes or fewer, without a placement leader, answer 503 once they have all restarted or been paused, until more nodes start or shard 0 is force-recovered.
An independent model-run test showed that with two of four nodes. An exact half cannot be exempt, because the other half can have the placement leader.
A tie-break by node id would thus accept retired keys. `TestService_ConfirmKeys_succeedsInHalfOfTheNodesWithoutTheSystemShard` is the expected failure.

**Tests:** `TestForceRecover_returningMajorityLearnsOfItFromANodeWithoutAReplica` (a known failure), `TestService_ConfirmKeys_failsInAMinorityWithoutTheSystemShard`.

## Half of the nodes cannot both serve and refuse retired keys

Take A, B, C and D, of which A and B are a majority of shard 0. In two runs, C and D restart and reach only each other. In the first, A and B have crashed.
In the second, A and B are behind a partition, and retired a key while C and D were down. The disks, clocks and messages of C and D are equal in both runs.
So if they serve a token of that key in the first, they accept a retired key in the second. The leader of a data shard knows no more, because C and D elect it alone.

A rotation could await more than half of the nodes. But A and B must be able to remove two lost nodes and then rotate, which gives the second run again.
A lease stored on disk would have to delay every rotation by its length, and would only postpone the 503 by as much.

## Serving before any contact cannot be prevented

Take a cluster of A, B and C, and two runs. In both, A and B stop, return with their disks, and hear nothing from C. In the first run C has crashed.
In the second, C was force-recovered while they were down, and is now cut off. The disks, clocks and messages of A and B are equal in both runs, so they act alike.
In the first they must serve, because the cluster survives the loss of one machine. So they serve in the second. A lease or a further witness changes nothing:
whatever C alone can take over by force, A and B must be able to renew without C. Only the operator can tell the runs apart, by emptying their disks.
In a larger cluster the same holds if A and B are a majority of shard 0, or kept running behind a partition: repositories are served without a placement leader, and they cannot tell the partition from the loss of the others.

`TestForceRecover_droppedMajorityAcknowledgesNoWrite` remains an expected failure.
