# Lost voters

## Problem

After a start, a replica waits for the report of every other voter ([stale-disks.md](stale-disks.md)). On five
nodes, killing one and restarting another before the repair had ended left 35% of the repositories unreadable,
and 61% if all others restarted. The placement group was among them, so `gitfleet remove` answered 503.

## Options

| Option | Result |
| --- | --- |
| Stop waiting for a report after a timeout | Loses acknowledged writes. As the planted bug `excuse_silent_voter`, it violates P1 within a few hundred histories |
| Trust a marker of a clean shutdown | Not built. A copy of the disk contains the marker, and it does nothing for a crash |
| Let the placement leader order the demotion | Not built. It needs a placement leader, and the placement group has the same problem |
| The group's leader demotes the voter to learner | Chosen. It is an ordinary membership change, so the timeout decides only when it is proposed |

The timeout is 2 s. A shorter one would demote a follower before its leader's successor is elected. A longer one
widens the window in which a crash of a second node needs the operator.

A node's bad health travels in its heartbeats, not in its placement report, because the loop that sends the
report writes the map to the disk that hangs. Making an unhealthy node silent would have needed no new flag, but
a false alarm on two nodes would then stop their shards.

## Found by simulation

The first version passed 300 histories. Each history then got an ending with a lost machine, and a fault that
removes a node which is only cut off.

| Frequency | Failure | Change |
| --- | --- | --- |
| 1 to 3 of 3,000 | The demoted node and the other follower committed the demotion while the leader's disk was slow. That follower then lost its disk and took its floor from the leader alone, which lacked committed entries. A change from four voters to three leaves two copies; one from three to two left one | The leader ignores the departing node's acknowledgments of that entry |
| 2 of 3,000 | One of two voters discarded a damaged state and required a snapshot at least as new. The new leader could not apply that far without its acknowledgment | The leader takes the discarded index as committed |
| 5 of 3,000 | With two voters and a pending promotion, the removal of one did nothing if the term had risen since. That condition was a wrong guess: both voters elect every leader, so none can replace an entry that one of them has | The condition is gone |
| 1 of 2,500 | The survivor applied its own rewrite of the membership, and lost it in a crash | It is silent until the rewrite is durable |
| 2 of 10,000 | Each repeated removal restarted the recovery, because the applied membership still had two voters | The newest reported membership decides |
| 2 of 20,000 | Only the lost leader had stored that a removal was committed, and the removed replica was already destroyed. The others needed its vote | An empty entry precedes the destruction |
| 1 of 12,000 | The same, but the lost node was the removed one, and the map no longer named it | An empty entry precedes the end of the move |
| 1 of 100,000 | After a removal, the departing node and the removed one's earlier acknowledgment committed a demotion. The surviving voter lacked it, and the learner that had it could not lead | The departing node counts only after the surviving voter |

A stopping node also took a heartbeat that was in flight as proof that the lost node was alive. It now ignores
those of the first tick.

## Removal

If a second node restarts before the demotion commits, no message can tell it that its disk is current. The
operator's `remove --accept-data-loss` says that the lost disk is the other one. It starts a recovery epoch like a forced recovery,
which costs little and keeps identifiers unique if that statement is wrong.

- A node that has left the shard is never excused, although it is removed. Its tombstone is what tells a
  rolled-back replica that its membership is outdated.
- The consent is sent to the waiting replicas and is not stored in the map, where it would also apply to a later rollback.
- With two voters, the survivor gives the lost one's vote to a learner. Continuing alone, as `force-recover` does,
  would acknowledge writes that are on one disk.

At first a plain `remove` made that statement. It lost acknowledged writes although no disk was destroyed: A was down, B and C
committed, B restarted from an old copy, C stopped, A returned, and the operator removed C.

| Option | Result |
| --- | --- |
| Ignore the removal on a disk that another shard has found stale | Built and removed. The loss recurred in 1 of 2 runs, because no shard may have a leader to reveal the rollback |
| Peers remember each node's log position | Not built. The peers that know it can be the ones that are down, so it also only narrows the case |
| Keep the plain removal for one of two voters, if the other has not restarted | Not built. The survivor has every entry, but if it is later rolled back while the removed node returns, those two form a quorum of the former membership |
| A plain removal exempts nobody | Chosen. It deletes the exemption from the reconciler. The command refuses and lists the shards that wait |

As the planted bug `exempt_removed_voter`, the former behaviour violates P1 in the simulation.

## Cost

Virtual times are from `internal/cluster/simulation/demotion_test.go`, with 1 ms for a message and for a sync.

| Case | Cost |
| --- | --- |
| Flapping link without a relay, down for 1 s | None |
| The same, down for 3 s | Two changes of voters in each cycle. Each refuses writes for 4.4 ms, and the gateway repeats them. The term stays |
| Second failure just after a paused node returns | The shard stops if it comes before the promotion: 0.11 s in the median and 0.65 s at most. On five real nodes under light load, all 81 groups had three voters 0.08 to 0.26 s after each of six pauses of 4 s. 0b2bdf3 would have served. The return of the second node or its removal ends that |
| Second failure just after a restarted node returns | None once `/readyz` answers 200, because readiness waits for the promotion |
| Two voters remain | Every write waits for both disks, as it did with one of three voters down. A restart of either stops the shard until that node is back; 0b2bdf3 stopped until the lost one was |
| Rolling restart | A node that is down for 2 s is demoted and promoted in each group. Four such restarts under light load were ready after 0.45 to 0.55 s, and no request through a fifth node failed. A stop takes up to 0.5 s longer with `--shutdown-delay=0s`, and no longer with the default |
| Rolling upgrade from 0b2bdf3 | Nobody is demoted until the cluster version is 2, because an old leader would count the departing node's acknowledgment. `remove` works before that if the waiting replicas are upgraded |
| CPU | None that could be measured. Three alternating runs on a very busy guest, with 256 callers: 58 to 67 µs a proposal before and 50 to 68 after; 5.6 to 6.9 µs a read confirmation before and 4.4 to 7.0 after |

An automatic way back from two voters without the second one was considered. A leader could promote the learner
alone, since the other voter can commit nothing without it. That is not built: it needs membership changes that
take effect when they are appended, and it helps only if the survivor is the leader.
