# Stale disks

## Problem

Raft assumes that a disk never forgets. An earlier experiment showed the result when one does: A and B
commit an entry, A dies, B is rolled back and elects C, and the entry is gone. A heartbeat to the
rolled-back follower also panics the library.

That experiment had three fixed voters and no snapshots. Checking against one peer lost committed
entries in 2,971 of 20,000 histories. Checking against every voter lost none, but stalled in 28 of
10,000 unless the reports were refreshed. [The protocol](../design/replication-protocol.md#the-stale-disk-rule)
states the rule that grew from it. This entry records what membership changes and snapshots added.

## Found by reasoning

| Counterexample | Change |
| --- | --- |
| A learner that waits for every voter can never replace a dead one | A leader's report, confirmed by a majority after the request, admits a node that is not a voter. The same shortcut is unsafe for a voter: with five voters, the one node outside that majority may hold its forgotten vote |
| N is rolled back to the membership {N, A, B}. B has been removed and answers like an empty disk, A was paused, and N and A form a majority | A removed replica leaves its last report as a tombstone |
| An append from N's previous process arrives after the receiver has reported | Batches name both boot ids and a generation. A list of retired boot ids was rejected: one delayed batch of an unseen old process would retire the current one |
| X does not know that its removal is committed and campaigns. N votes, forgets, and asks only the remaining voters. X's delayed request then gets a third vote of four | The request announces the voters, and whoever answers refuses votes to former ones. 15,000 random histories did not find this; `TestStaleDisk_fencesElectionOfRemovedVoter` scripts it and failed before the change |
| A follower pulls a snapshot from a later term and acknowledges its commit index to a deposed leader, which has another entry there | Acknowledgments carry the entry's term |

Two other fixes for the removed voter were rejected because one crash would stall the group: never
campaigning with one's own removal pending, and not sending the removal to the removed node.

## Found by simulation

| Frequency | Failure | Change |
| --- | --- | --- |
| 23 of 3,000 | A leader sent a promotion to the learner and lost it unsynced. The learner's log became the floor, but a learner cannot campaign | Only committed voters raise the floor. That is safe with three voters or more; smaller groups accept no entry while a change of voters is pending |
| 1 of 15,000 | A read was confirmed, the replica found a corrupt entry and installed an older snapshot, and the read then missed a repository | The replacement snapshot must not be older than the discarded state; the leader checkpoints if necessary |
| 1 of 20,000 | The only sufficient log belonged to a voter that did not know that its promotion was committed | Requests carry the highest commit index of any report. The first attempt sent only the requester's own |
| 1 of 100,000 | Only an emptied disk had known that a removal was committed. The others still counted the destroyed replica, whose tombstone became the floor | Destroyed logs raise the floor only if they and the recovering replica are a majority |

## Cost

A restart takes one or two more round trips per group. With one voter down, a restart of another
makes the shard wait, which plain Raft would not. [lost-voters.md](lost-voters.md) shortens that to the
first 2 s of the outage.
