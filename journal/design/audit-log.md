# Audit records are stored by the entry that makes the change

The section on the seal is superseded by [the reservation](audit-seal-reservation.md).

**Problem.** A record was a log line of the gateway, with an unsynced file to cover crashes. A gateway that never returned with its disk
lost records of acknowledged changes; `TestBlockedLogOutput_lostDiskLosesNoAuditRecords` was an expected failure. Seven earlier bugs had
each added a mechanism: pending files, replayed expiry records, and a 503 and postponed expiry while the log was blocked.

**Invariant.** A change of a repository or a token and its record are one Raft entry, so neither exists alone. A record is removed only by
age. A reader that continues at a cursor gets every later record once.

| What else touches the data | Effect |
|---|---|
| Checkpoint, snapshot, repair, replica move | Records are ordinary catalog rows |
| Deletion, purge, collection | None: a record refers to no other row |
| Failover, repeated attempt, idempotency key | A command that is refused or repeated stores nothing |
| Forced recovery, `recreate-shard` | They drop records with their changes. Sequence numbers follow the time, so cursors stay valid |
| Backup, salvage | They copy no record. A restore adds one for each repository |
| Upgrade | Keys `au` and `as` need cluster version 5. An `Expire` of version 4 still maintains row `X` for 06eae7c |

## Options

| Option | Result |
|---|---|
| Sync the pending files | It slows each fork, and still loses them with the disk |
| Send records through the outbox to the namespace's feed shard | The first plan, rejected on paper. The main job makes 1,112 records a second in one namespace. At 250 bytes that is 24 GB a day in one shard, so it needs a size limit: the feed's 256 MiB last 16 minutes. Any size limit lets a repository token erase evidence by forking in a loop, and a budget for each token fails because each fork brings a new token. The outbox also has one event for each entry, while an `Expire` spans namespaces |
| Keep records in the shard of the change, with a cursor of one position for each shard | No forwarding, but the cursor grows with the shard count, to kilobytes |
| **Keep them there, and order them by a sealed sequence number** | Chosen. No further entry, call or deduplication. The volume spreads over all shards like the idempotency records of keyed forks, so age alone can limit it |

## The seal

Each shard has one counter, the seal. A record's sequence number is the larger of the seal plus one and its entry's time in microseconds, and becomes the seal.
Positions are ordered by sequence number and shard. A reader merges the first records of all shards. A shard whose seal is below the page's
last sequence number could still store a record before it, so the reader asks again, and such shards first commit a higher seal. Time only
makes the order natural and most seals unnecessary; the proof does not use it. An empty page needs no seal, so polling an idle log writes nothing.

Each shard first returns twice its mean share of a page. If that truncates the page, the reader asks for four times as many. Otherwise a page
of 1,000 records would read up to 1,000 from every shard.

The price is that a read needs every shard, and that a follower of a busy namespace costs up to one entry for each shard and poll.

## Operations without one entry

- Minting had no entry. It now commits an idempotency record, under the new token's id if the request has no key. So it needs a shard's leader.
- A namespace token is revoked in every shard, and the one that its id hashes to stores the record. Revoking there first would be atomic, but
  one unavailable shard would then keep a leaked token valid in all others.
- Cluster operations change the placement map, in several entries or without a quorum, and every node caches that map. Their records go to
  any data shard that answers, one before and one after the operation, because readers merge all shards anyway.

## Measurements

Three nodes and the generator shared four CPUs of a busy machine. The old and the new binary, which differ only by this change, ran alternately.

| Server CPU time | Pending files | Stored records | Stored, and followed once a second |
|---|---|---|---|
| One fork and its deletion, at 556 a second for 20 s in one namespace, 48 shards (ms) | 2.46, 1.93, 2.18 | 1.77, 1.81, 1.89 | 1.78, 1.85, 1.90 |
| One operation of `bench session --rate 2000 --sessions 200 --commits 50 --files 300 --duration 12s` (µs) | 822, 810, 807 | 757, 868, 817 | |

The catalog row costs less than the file did. In the main job, where one operation in a hundred has a record, the difference is within the noise.
Each follower received all 22,241 records. Reading them afterwards, in pages of 1,000, took 0.28, 0.29 and 0.40 s.

Not measured: the catalog after 72 hours at that rate, and a follower with thousands of shards. The size of a record is computed from its fields.
At the main job's peak, 72 hours are 72 GB before compression and replication, spread over all shards.

## The behavior in release 0.5

### Operations with several steps

| Operation | Records |
|---|---|
| Deleting a namespace, restoring a backup | One for each repository |
| Garbage collection on request | One, if it removes objects |
| Revoking a token | One, which covers its derived tokens. If the revocation of a namespace token gets 504, there is a record with the outcome `unknown`, and the `applied` one can follow only when you repeat the request |
| `drain`, `remove`, `recreate-shard`, `force-recover`, restoring the revocations of a backup | `started` before it, and `applied`, `refused` or `unknown` after it, with the same `request_id`. If the serving node crashes, only the first exists |

Cluster operations do not wait for a quorum to record them. While no shard has one, as before a forced recovery, the serving
node holds their records in memory and stores them as soon as it can. Keep that node running until they appear.

### Retention and limits

- Records are kept for 72 hours. Nothing but age removes one, so no token can erase evidence by making more changes. Follow the log to keep records longer.
- A record takes about 300 bytes before compression, on each of three replicas. Its `path` and `body` are truncated after 8 KiB each.
- The records of a repository's own tokens may take its `max_bytes`, but at least 16 MiB and at most 1 GiB. Those of its forks in other shards share another
  `--max-repository-bytes`, in the same range. Beyond that, these tokens cannot fork. Namespace tokens and the admin token, which can create any number of repositories, have no such limit.
- Below 256 MiB of free disk, changing a setting, restoring and minting get 429, so that deletions keep working.
- Reading asks every shard, like a listing, and gets 503 while one is unavailable. A page with records asks twice, and costs each shard a log entry every 30 seconds, so poll at most once a second.
- Backups have no audit records. A [forced recovery](../../docs/recovery.md) loses the records of the changes that it loses, and `recreate-shard` loses those of its shard.
- Records are stored from cluster version 5. Until an upgrade has finished, reading gets 503 and only the log lines below exist.

### Log lines

The node that serves a change also logs a line with the message `audit` and the level `info`, without a rate limit. The owner of a
repository logs its expiry. A crash or a blocked log output can lose these lines, and a change of leader can lose that of an expiry.

A line has the fields above, except `repo` and `repo_id`, and there is one for each request. Its `outcome` is `applied`,
`replayed` for a repeated `Idempotency-Key`, or `unknown` after a 500 or a 504.
