# The records of a namespace take a bounded part of each disk

## Problem

No deletion frees an audit record for 72 hours, or an idempotency record for 24. Those of namespace tokens had no limit. An independent
model-run test changed the labels of one empty repository 74,000 times in 110 s, which put 407 MiB on each disk of 900 MiB. Other namespaces still got 429
after the token was revoked and its repository purged.

The limit of a repository's tokens had the opposite fault. Each shard allowed an equal share, and one name is always in one shard. With
8,192 shards, fewer than 600 forks of one name got 413.

**Invariant:** every request that adds such a record, and that a token can repeat without end, first checks a usage that includes the record.

## Options

| Option | Verdict |
| --- | --- |
| The repositories' limit of 1 GiB, for a namespace | Rejected by arithmetic. 100 forks and deletions a second write about 18 GB in 72 hours, so the main job would stop |
| `--max-repository-bytes`, unclamped | Its default of 100 GiB exceeds small disks |
| A part of the free space | Rejected. An owner with 3 GiB free would refuse a large namespace for good, since leaderships move only below 1 GiB |
| A minimum for each shard | Rejected. 8,192 minimums that are useful for one name add up to more than a disk |
| **A part of the disk's capacity, summed over the node** | Chosen. It grows with the cluster, and needs no setting |

A namespace may use an eighth of each disk, and its repository tokens stop at a sixteenth, so that an agent cannot stop its orchestrator. Below 1 GiB
free, where leaderships move to a replica with more space, the limit is 16 MiB.

A shard below its equal share needs no other shard. Above it, the owner uses the sum of all its replicas, which it computes in the background at most every 2 s.
So a node can hold up to twice the limit, plus 2 s of requests.

From cluster version 6, the catalog counts every audit record for its namespace, also those of repository tokens and deletions. Deletions and
revocations are never refused. Each repository has 4 KiB [for each](../bugs/record-limit-refused-restores.md) of its restores, settings and collections. A namespace at its limit can therefore still save or
shrink its repositories, but cannot loop over deletions and restores. Keyed deletions of refs have [16 MiB on each node](../bugs/record-limit-refused-ref-deletions.md).

## Cost

Each audit record updates one more catalog row. For 72 hours after the upgrade the usage is too low, by at most the size of the older records.

## What remains

- The idempotency and push records of a repository token are limited for each token, and a namespace token can mint more tokens.
- The revocation of a namespace token stores a row in every shard, but counts as one record. With 256 shards, 311 of them wrote 22 KB of log each.
- Ref events still count against no quota. They are bounded by 8 MiB or twice the size of their repository, and a purge frees them.
- Eight namespaces together can fill a disk down to 1 GiB.
