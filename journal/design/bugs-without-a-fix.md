# Old bugs that stay, and why

Each of these was examined again for release 0.6. The first table has proofs: two histories need different answers, and look alike to every node that still exists.

| Bug | The two histories |
|---|---|
| `remove --accept-data-loss` loses writes if a remaining disk is an old copy | The write was acknowledged by the removed node and by that disk before its rollback, or it never happened. The remaining disks have the same bytes in both. Refusing the first would refuse every use of the command |
| `force-recover` with too low a `--survivors` bans a paused member | The member joined while the survivors were down and is silent now, or it does not exist. No survivor has a message from it in either |
| `force-recover` drops the revocation of a repository token | Only the lost disks had the revocation, or there was none. Ending every token of the shard would stop all its agents in the second history, which is the usual one. A namespace token's revocation is in every shard, and is restored |
| After a 504, a namespace token is revoked in only some shards | A shard that is cut off receives the same messages with and without the request. Accepting no token there while it cannot reach all others would make every shard depend on every other |
| A namespace token from before release 0.4 works in another old cluster with the same secret | The token names no cluster, and minting stored nothing. So a cluster sees the same bytes and state whether it or the other has issued it. Refusing all [locks out a fleet](verifying-old-extent-files.md#namespace-tokens). They expire within a year |
| Old packs that differ only in deltas, or are swapped with their indexes on every replica, are not repaired | For the second kind, no intact copy says where the files belong. For the first, this is no proof: applying the deltas would tell, and needs bases from other shards |

These have a possible fix, which was judged to cost more than the bug. None was built, so they are open.

| Bug | Fix | Cost |
|---|---|---|
| A swapped pack from before release 0.4 is served until its verification | Refuse reads of unverified files | Every upgraded cluster would answer 503 for its large repositories until it has hashed them, to cover files that somebody has renamed on a disk |
| The quota of a fork from before release 0.4 is wrong | [No record](../bugs/quota-of-old-copies.md) separates what it inherited. Comparing its refs and objects with its ancestors' would, while those exist | A walk of each old fork, which cannot decide once the ancestor is purged or has moved on |
| An unreachable object loses its day, if a ref named it again before release 0.4 | The events that would say so are gone. Collecting nothing for a day after such an upgrade should cover it | A stored time of the upgrade, for a case that was found by reading and has no reproduction to check the fix against |
| Garbage from before release 0.3 is not collected daily | Mark every old repository once | No record has its release, so this walks every repository that the admin token created before release 0.5, on one day. `repo gc --prune now` does the same on request |
| [Timing confirms a hidden object](../bugs/hidden-object-timing.md) | Look up every id of a restricted fork in its reachable set, known or not | The first request for each task would wait for a walk of the whole history. Doing that only before a refusal leaves the `have` lines of a fetch, which are answered without one |
| The mirror push of dulwich fails for `.have` and `HEAD` | Report success for those commands | That would be a wrong answer, since neither is applied. Stock git refuses `.have` too |
