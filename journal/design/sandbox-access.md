# What a sandbox's token can do

## Problem

With the token of a fork that expired in 20 s, an agent made a fork that never expired, under the next task's name. Revoking
the token left the fork's token valid. A fork's token could not fetch a submodule, and forking a shared baseline needed the admin token.

## Revoking derived tokens

A token is checked only in its own repository's shard, and a derived token is in another shard. These options were compared by reasoning:

| Option | Cost | Verdict |
| --- | --- | --- |
| A token carries all its issuers, and every revocation goes to every shard | 16,000 log entries to revoke one sandbox | No |
| A token carries all its issuers, and each request asks their shards | A call for each link on every push; the baseline's shard serves all forks' requests; a limit on the depth of chains | No |
| The issuer's shard lists the tokens that it obtained, and a revocation walks that tree | One more log entry for a fork by a repository token | For repository tokens |
| A token carries the one namespace token at its root, whose revocation already goes to every shard | 18 bytes, and a second lookup in shards that have revocations | For namespace tokens |

The second id of a namespace token, its family id, is revoked by the ordinary command. So keeping derived tokens needs no flag in
the stored row, and forced recovery copies it unchanged. The entry that records a derivation fails if the issuer is revoked, so
the list is final when the walk reads it. The rows are independent of pins, which would have bounded them better, because an agent could
otherwise cut the chain by deleting a link. They last until the issuer expires, up to 30 days by default.

On three nodes on two cores of a lightly loaded machine, revoking a token without derived ones took 1.4 ms, and one with 10,000 took 0.67 s (one run).

## Grants

A grant is 8 bytes of name hash and the repository's id, so 32 of them make a token of about 1,150 characters. The granted repository's shard
does not know of a repository token's revocation, so its owner first reads the token's own repository. That one call is only on reads
through a grant, and it also ends the grant when the sandbox expires. A fork with 32 grants took 6.0 ms instead of 4.8 (medians of 50).

## Names

Requiring a repository token's forks to start with the source's name would stop it from taking the next task's name. It would also break
every program that forks a baseline with the baseline's token. Letting a namespace token displace such a fork would delete data on a
mistyped name. Neither was built: agents get `push` tokens, which take no name, and a `write` token's names are free when its source expires.

## Found on the way

- Skipping protected repositories in a namespace deletion opened a new escape: an agent forks with `read_only`. The record now says who set the protection.
- An open feed compared its token's expiry with the start of the request, so it never expired.
- `encoding/json` turns the label value `null` into an empty string. Its sender expects a merge patch, so it is refused.
