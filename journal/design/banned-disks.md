# A forced recovery names the lost nodes and bans their disks

## Problem

Two nodes that returned with their data after a `force-recover` formed a second quorum and acknowledged pushes. When they
reached the survivor, they copied its history over their own. In the reproduction, 8 of 8 such pushes could not be
fetched afterwards. The split makes the conflict, but the automatic rejoin destroys the data. Four earlier fixes
[tried to rank the two histories](../bugs/epoch-record-admits-stale-disk.md), and three of them lost pushes.

The same command made every push to a fork [ask the leader of each ancestor's shard](../bugs/writes-on-a-lost-layer.md) for
its epoch every 800 ms. With one shard leaderless, 22 of 22 forks of its repositories took no push.

## Invariants

1. A disk that a command has given up exchanges no Raft message, call or file with the cluster that continued.
   Once its node knows that, nothing changes its files.
2. A shard reopens without some of its disks only after every node that is not named as lost has stored that.
3. A push to a fork is acknowledged only if each inherited layer was found after the last such event of the layer's shard.

What else moves or discards the data of a returning disk: the replacement of a dropped log, snapshots, the destruction of a
replica that has left its group, repairs, and the placement map that orders those. All need a connection to a member.
Checkpoints and collection need none, and run until the node learns of its ban. They keep every acknowledged ref.

## Design

A **recovery record** has a random id and lists the members that may copy it. Nodes store the records in the file of
their cached map. A digest of the ids is appended to the cluster id in the TLS handshake, so two nodes connect only if they have equal records.
A refused dialer asks the other node as it would ask a seed, and both apply one rule:

| | The other node lacks no record of mine, or is admitted by it | It is not admitted |
| --- | --- | --- |
| I lack none of its records, or am admitted, or my disk is empty | I copy its records | I ignore it |
| I am not admitted | I write the file `banned`, close every component and answer 503 | I ignore it, and it ignores me |

The last cell is two clusters that have given each other up. Nothing ranks them.

A command passes two barriers. The first stores the ban, and each node closes its connections to the banned ones. The second
stores which shards will reopen. One barrier is not enough: an owner could learn of the new epoch, and have a layer confirmed
by a leader that still counted a lost node in its quorum. After the first barrier, whatever a shard confirms is on survivors, and
a forced replica now awaits the report of each of those without a timeout.

Old nodes that reach no survivor [cannot know of the ban](../bugs/returning-majority.md#serving-before-any-contact-cannot-be-prevented). So a
load balancer sends the recovery id with each request, and a node that lacks it answers 502. With 503, nginx could avoid old nodes only by also avoiding every node that reports a leaderless shard. haproxy learns the id from its health checks,
and accepts a new one only from a node that has the previous one. nginx has neither health checks nor shared variables, so the operator enters it.

## Options

| Option | Verdict |
| --- | --- |
| Commit the ban in shard 0, or assign a new cluster id if that has no quorum | Two mechanisms. A new cluster id also invalidates every namespace token, and cuts the healthy shards' connections while the nodes switch |
| One generation id that every survivor replaces | An interrupted command splits the survivors, and an older copy of a survivor's disk could not return |
| List the banned nodes instead of the admitted ones | Admits a node that has joined the old quorum, with that quorum's data |
| Put the records in the node's certificate | The refused node still needs an answer that says why |
| The banned node exits | A supervisor would restart it for ever, and each start opens its files |
| `/readyz?cluster=ID` alone | nginx does not poll it |

## Cluster version 4 and earlier recoveries

A release that cannot store a ban cannot be a survivor, so the command refuses until the running nodes are upgraded. Storing
a record raises the node's cluster version to 5. An upgraded node refuses the orders of an earlier release, but shards wholly on
such nodes can still be recovered by it. So at version 4 the 800 ms lease stays.

An earlier recovery has left no record. Its epochs come from the placement map, and `force-recover --lost` bans its disks afterwards.
I meant to delete `admitEpoch` and the tombstone of a later epoch too. Without them, two such disks that start with the new
binary would elect a leader above the recovered term and replace the recovered history. They stay, and never act on a banned disk.

Deleted: the two ranges of epoch increments, the comparison of log epochs in a second recovery, the placement leader's
refusal to continue a map of a later epoch, and the recovery of single shards.

## Measured

Six nodes, 96 forks with a parent each, and 24 leaderless shards for 45 s: of the 12 forks whose parent's shard alone was leaderless,
0 took no push, where 06eae7c blocked 12. The 8 pushes of two returning nodes were all restored from their salvages, in each of three runs.

## Costs

- `remove --accept-data-loss` and `recreate-shard` wait for every other node, and the removed node returns only on an empty disk.
- Records are never removed. One has 9 bytes for each node, and a command adds about two.
- An owner remembers checked layers in memory. In a shard that has ever been recovered, the first push to a fork after a restart asks that shard's leader, and [after 4 s its replicas](../bugs/recovered-shard-blocks-forks.md).
- A node that was removed without `--accept-data-loss` is admitted and not awaited, because its disk may have the only copy of a pack.
- No peer can replace the records of a node that joined after a recovery, so it stores them in [two directories](../bugs/ban-after-damaged-records.md). If both files are damaged, it is banned until its disk is emptied.

## Wrong guesses

- I skipped a ban if an earlier record named the same process. Without a placement leader the map keeps the old process of a
  node that has rejoined, so its second disk would have stayed unbanned. Each command now writes its own ban.
- I let a node trust a peer without data. Such a peer can have copied the other cluster's records, which would have banned the survivor.
- I repeated the order to a leaderless shard at each poll. Each order ended the running election, so a survivor that was last in the
  order of preference never became leader: 3 of 32 tests timed out. A shard now gets one order in 5 s.
- I took a leader for proof that its shard works. If it had proposed the demotion of a survivor before the third voter was lost, it kept its
  quorum, committed nothing and refused the order for ever. A leader now exempts the lost voters, as in a forced removal.
- I expected the end of the lease to free every fork. After a full outage, 22 of 22 were still blocked: no cache had their layers, and the
  parent's replicas applied nothing while they awaited a report. Such a replica now applies the entries that its own log marks as committed.
