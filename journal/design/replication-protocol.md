# The replication protocol and its timeouts

This entry states the rules of release 0.5 together. The entries on stale disks, lost voters and complete copies have their reasons.

Each shard is one Raft group of three voters. Shard 0 has five in a cluster of five nodes or more, because every repair needs it, unless one of three zones would then hold a majority. A node runs all its groups over one log and one connection for each peer. The protocol, in
`internal/cluster/multiraft/core`, adds the rules below to `go.etcd.io/raft` and has no goroutines, clock or I/O.

## Writes and reads

A write is acknowledged once a majority of the voters has synced it and the leader has applied it. The leader sends while it
syncs. Followers apply up to 300 ms later.

A node that logs more than 80 entries a second sends a small entry to its shard's slowest follower only after the entry has
committed. That message, the follower's sync and its acknowledgment then each share a system call with other work, or happen at the
next tick. So the third copy is usually durable within tens of milliseconds. If the entry has not committed after 8 to
16 ms, the leader sends it at once, and finds the slowest follower again.

Syncs that several shards wait for are at least 4 ms apart, or 8 ms while small requests saturate the node.

There are no leases. For a Git read, the gateway asks the leader for the response and a follower for its term at the same
time, and uses the response only if a voter reports the leader's term. That takes one round trip. If that follower is late, it [asks the other](second-follower.md). Other reads, and a mismatch, use ReadIndex.

## Failover

Each pair of nodes shares one heartbeat. An idle group sleeps, and a digest in that heartbeat stands for its messages. A follower that hears its leader grants no vote.

| Event | Time |
|---|---|
| Tick; heartbeat | 100 ms; 300 ms. After 20 s without a write, a node omits every second heartbeat, and its failure is noticed up to 300 ms later |
| A follower abandons a silent leader | 1.1 s |
| First campaign | 100 ms later, plus 200 ms for each preferred live voter |
| A leader without a majority steps down | 1.3 s |
| A node whose log does not sync is unhealthy, and transfers leadership to voters with fast syncs | 1.5 s |
| An unhealthy or stopping node campaigns | 1 s without a leader |
| A leader demotes a silent or unhealthy voter | 2 s. A node demotes up to 5,120 a second |

## The log

Each group checkpoints about once per `--checkpoint-bytes` written, every 5 minutes, or after 20 idle seconds. A leader keeps a
follower's missing entries for 90 s of silence or four times `--checkpoint-bytes`. After that, the follower copies a checkpoint,
as a new replica does. The uncommitted entries of a group without a majority are copied to the end of the log, so they do not retain the rest.

| Damage | Result |
|---|---|
| Torn last batch | Dropped. It was never acknowledged |
| Corrupt or missing records (`gitfleet_raft_log_corruptions_total`) | The replica continues from its checkpoint as a stale disk, or copies a peer's |
| Full or failing disk | The write is retried, and nothing is acknowledged |

## The stale-disk rule

A replica cannot tell whether its disk was rolled back. After every start it stays out of Raft until each other voter has
reported its term, last entry and membership. It then:

1. adopts the highest reported term, and grants no vote in it;
2. moves one term further if the leader counts on entries that it lacks;
3. votes only for logs, its own included, that reach the best log of a committed voter.

Five voters without a leader can resume without one report. After 2 s, the replica has the three others store a term above
any that it can have voted in, and takes their logs from a second report.

While it waits, it applies the entries that its own log marks as committed, so that forks can read what they inherit from it.
A learner needs only the report of a freshly confirmed leader. A node keeps answering with the last report of a removed
replica, and a voter that has reported grants no vote to a node removed before that. A process's messages are ignored
once its successor is heard.

## Copies

[Large packs](../../docs/limits.md) are not in the log. A replica is a **copy** only if it has applied the log and holds every pack that the log
has published.

| Step | Waits until |
|---|---|
| `under_replicated_shards` omits a shard | Three voters are copies |
| A learner is promoted; a node becomes ready | The replica is a copy. If no reachable node has a pack, or the disk is full, it votes without that pack but replaces no other replica. So does a restarted one until it has checked its databases in the background |
| A replica leaves the group | Every remaining voter is a copy, except one whose disk is full |
| A node deletes a replica that has left | The same holds for three voters, after they have copied any pack that only this node has |

A promotion, removal or deletion waits up to 3 s for running copies of the packs that were published before it. A removal, and the
promotion of a fourth voter, then block new packs until the remaining copies end, for up to 4 s. Readiness ignores the packs that
were published since a probe of the last 15 s.

## Repair

A new replica copies the leader's checkpoint. Its databases arrive in verified batches, as elastic work on both nodes.
At most 1/32 of a large cluster's shards move at once, and those with the fewest live copies go first.

A node that returns after its repair gets its former shards back. It discards their Raft state, keeps each file that is intact and matches
the leader's catalog, and copies the rest. It removes the files of the other shards as soon as it has its share, and after 10 minutes at the latest.

## Lost voters

No timeout replaces a report. Instead, the leader **demotes** a silent or unhealthy voter to learner
(`gitfleet_raft_demotions_total`), so the other two wait only for each other.

- Two voters always remain, and both must store that change. Their shard stops while either is down.
- A voter that still answers is demoted only by a healthy majority.
- A leader demotes a voter that another one hears only if it can make a new connection to that one.
- The leader promotes the learner once it is healthy and is a copy.
- A stopping node waits up to 8 s for pending demotions and promotions.

A replica that restarts before the demotion commits waits for the lost node, and a plain `gitfleet remove` does not replace its report.
[`remove --accept-data-loss`](../../docs/recovery.md#removing-a-node-that-shards-wait-for) does: the others proceed in a new
[recovery epoch](../../docs/formats.md#identifiers), and drop no committed entry unless one of their disks is stale.
If another voter is down or empty too, only [force-recover](../../docs/recovery.md#force-recover) helps.

Both commands first [ban the lost disks](../../docs/recovery.md#banned-disks), and have every other node store which shards will reopen. No timeout
replaces a node's answer. So a push to a fork asks an ancestor's shard about its inherited layers only once after each recovery.

A disk from before a recovery that is not banned enters the later epoch only through reports. It first stores the voters that the epoch has
committed, so it elects no leader with its older log.

A group with one voter has no protection against a stale disk. A new group needs all its voters for its first election.
Log reads for a lagging follower can delay heartbeats on a slow disk.
