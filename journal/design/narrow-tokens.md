# Daily work without the admin token

## Problem

A harness could fork at most 32 baselines of another namespace, and none that was imported after its token. It could not mint a token for its grader. The
status page needed the token that can also recreate a shard, and an agent needed a further token for each submodule that it changed.

## Invariant

No token obtains one that may do more than itself. After the response to a revocation, no shard applies a write of that token or of one derived from it.

Every new field is signed into the [third token format](push-refs.md), which a node of 06eae7c refuses, and is issued only from cluster version 5.

## Decisions

**A harness mints only `read` and `push` tokens of its namespace.** A token carries one family id, that of the namespace token from which it descends.
A minted `write` token would obtain further tokens, which would need two. The minted tokens obtain none, so they carry their issuer's. Listings, usage and
feeds had checked only the token's own id, because no namespace token had a family. They now check both.

**A revocation follows `push_repos`.** Only the shard of a repository token stores its revocation. For `read_repos`, the other owner asks that shard first.
For a push that is not enough: it could be applied after the revocation was acknowledged. So the token's shard lists its `push_repos` before the token is
issued, and forwards a revocation to their shards, where the usual condition of the log entry refuses the push. Revoking such tokens in every shard would
need no list, but would cost 8,192 log entries for each agent.

**A monitor token asks any one shard whether it was revoked.** The status is needed most while shards are down, and the token has no shard of its own.
A revocation reaches every shard before it is acknowledged, so the first confirmed answer decides. The gateway asks twice as many shards every 100 ms, up to
64. If none answers, the request gets 503: a stale answer could accept a revoked token. The token lists no repositories, because labels can hold grades.

**`read_namespaces` includes listing and the feed.** A harness finds its baselines by label. The audit log needs `write` access, and stays closed.

**The usual token allocates nothing more.** The token of a fork now has a [`max_forks`](max-forks.md). The lowest limit is a field of the claims, and only the rare
further ones are a slice.
