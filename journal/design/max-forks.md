# Counting the forks of a token

## Problem

Each fork has a quota of its own, and a repository `write` token could fork without limit. A token that was limited to 100 kB stored 4 MB in 50 forks.

## Invariant

For each token with `max_forks`, the forks that it and the tokens derived from it have made live number at most `max_forks`. A fork that never
becomes live is not counted once its name is free again. Deleting a fork refunds nothing.

The counts are catalog rows that expire with the token. Compaction, collection and flattening do not read them. A restore gives repositories
new ids, which ends their tokens. A forced recovery can drop counts with the other writes that it drops.

## Design

A token carries each limit that applies to it: the id of the limited token and the number. A derived token gets a limit of its own only if that
is below its issuer's, since otherwise the issuer's is reached first. So a chain of forks with the default carries one limit at any depth. The shard
of the outermost token stores all counts of a chain, and one log entry checks and raises them together.

| Step | Shard | Log entry |
|---|---|---|
| 1 | Fork | `Create`: a pending record with the limits |
| 2 | Parent | `Pin`, after which the actor validates the refs |
| 3 | Token | `ChargeFork`, once for each fork id |
| 4 | Fork | `FinishFork` |

Maintenance ends a pending fork that no request works on in three entries. `CancelFork` makes step 4 impossible, the refund follows, and only
then `AbortFork` frees the name. The refund leaves a row that refuses a delayed charge. The repetition of a request needs the same name, so it
waits for the refund and is never counted twice. A fork under another name can be refused for the moment between a failover and that refund.

## Rejected

| Option | Why not |
|---|---|
| Count in the parent's shard with the pin, and give the forks' tokens a limit of 0 | No extra entry, but an agent could not branch a rollout of a rollout |
| Charge with the token's issuance, before the pin | One entry fewer, but a fork with a wrong commit would hold a count until maintenance runs, and the next request could be refused |
| Ask the forks' shards which charges are still valid | A purged fork and an aborted one both have no record |
| Refund first, and then abort | The fork can finish between the listing of maintenance and the refund |

Only a token with a limit pays for step 3. Harnesses fork with namespace tokens or with the token of a creation, which have none.

## Check under load

For 40 s, six clients each made a fork, and then forked it and its descendants from three threads until all were refused, with idempotent retries. One of
three nodes was killed every 6.5 s. Each of the 161 tokens had exactly 16 acknowledged forks, and 16 live ones.
