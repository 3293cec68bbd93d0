# Requests that visit all shards are charged, bounded and ended by a final error

**Problem.** An independent model-run test of tokens stopped a cluster of 8,192 shards with [200 revocations](../bugs/broadcasts-stop-cluster.md).
A broadcast costs thousands of times as much as another request, and admission treated most of them like one.

**Invariant.** A gateway visits many shards only for a request that its limiter has charged and that holds a slot for broadcasts. Each node bounds
the calls and proposals that they cause. An error that the request itself causes ends the broadcast.

## The operations

| Operation | Before | Now |
|---|---|---|
| `GET /v1/repos`, also with `allow_incomplete` | Charged | Charged, read slot |
| Usage and audit log of a namespace | Charged like one call: the estimate applied only to paths without a subject | Charged by the number of shards, read slot |
| Audit log of the cluster | Charged | Charged, read slot |
| Object search | Its listing was not charged | Charged by the number of shards, read slot |
| Namespace deletion | Only the owners' jobs were charged | Each listing and the jobs are charged, read slot |
| Listing of a backup | Charged for its records, as background work | Also charged like a listing, read slot |
| Revocation of a namespace or monitor token | Charged like a creation, unbounded | Write slot, 256 proposals on each node, charged to the next one |
| Restoring the revocations of a backup | 64 shards at a time | Also a write slot |
| Revocation of a repository token with derived tokens | Unbounded in number, and not charged | 8 on each gateway, one for each token, charged to the next one |
| Renewing the reservations of the audit log | 256 proposals for each read | They share the 256 of the revocations, and skip a shard that another read has renewed |
| Traffic, and the check of a monitor token | One call for each node, and at most 64 shards | Unchanged |
| The steps of a forced recovery | 64 shards at a time, in the background | They start no call after an error |

The calls of a gateway to failed shards share 2,048 slots, which is an eighth of what a connection carries.

## Options for revocations

Three nodes and 200 clients shared four cores of a busy machine. Each row is one run, in which 200 read tokens revoke themselves together.

| Option | Result |
|---|---|
| No bound | No answer in 45 s, failed pushes, 6 GiB on each node |
| **A slot for each namespace and gateway, 256 proposals on each node** | 16 succeeded in 14 s, and the others got 429. Pushes took 86 ms on average and at most 0.5 s. At most 620 MiB |
| The same with 64 proposals | 8 succeeded in 18 s. Pushes took 67 ms on average and at most 0.6 s, so it only halved the rate |
| Charge the whole cost in advance | Not built. At the limiter's lowest rate, a revocation after a leak would wait for over 20 s and be refused |
| Several tokens in one entry | Not built. It changes the log's format, and each token still needs its rows in every shard. It is the next step if harnesses need a higher rate |

A token that cannot obtain other tokens no longer has its family revoked, which halves the entries of its revocation.
A shard that has the revocation commits nothing. Each node finds those shards in memory, and confirms its leaderships with one call for each peer.
I first meant to skip that confirmation, but after a forced recovery a former leader can have a revocation that its shard has lost.

**Open.** The limiter remembers a deficit of at most 500 ms, which is less than a revocation costs with 8,192 shards. The slots are what bounds them.
