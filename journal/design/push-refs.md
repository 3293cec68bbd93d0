# Tokens that may change only some refs

## Problem

A `push` token could change every ref, so agents that share a repository could overwrite each other. Each push was also shown every
ref: 340 KB with 5,000 branches, which the gateway encoded in about 800 µs.

## Invariant

No request with a token changes a ref outside its `push_refs`, and no token that it obtains permits more.

The patterns are signed into the token and never change, so the gateway decides alone, and nothing has to be checked again when the entry is
applied. No stored form changes, and compaction, collection, backup and repair are not concerned. These can change a ref:

| Request | Check |
|---|---|
| Git push of any size, REST commit, merge, `PUT` and `DELETE` of a ref | `gitservice.Call.Push`, through which all of them pass |
| Deleting or purging a repository, deleting a namespace | Refused |
| `PATCH` of `default_branch`, which is `HEAD`, or `ttl_seconds`, which is a delayed deletion | Refused |
| Creating, forking, minting | The new token has the caller's patterns, or a subset |

A first push still selects the default branch of an empty repository, among the branches that it may write.

## Decisions

**A third token format.** A node of 06eae7c does not know `gf3_` and answers 401, so it cannot ignore a restriction. Such a token is issued only
from cluster version 5, so that it works on every node. The patterns are in the token, because a catalog row would cost a lookup for each
request, and a namespace token's row would be in another shard than the repository.

**A Git push is decided for each ref.** Rejecting the whole push is less code. But a client takes a ref that it was not shown for a missing one, so
`git push --follow-tags` tries to create every old tag, and the agent's own branch would never be updated. The exception is a push whose permitted
part only deletes: it would be applied without its pack, possibly before the request has ended, so it is rejected whole.

**Which other commits are shown.** Git omits from a pack only what is behind an advertised commit that it has. With only its own branch, the first
push of an agent would send the whole history. The advertisement keeps the `.have` lines of fork points and cloned commits, and adds the
default branch, the branches that the token lands on, and the first branch of up to 12 directories of `refs/heads/`. The first 12 branches in order
would all belong to `agent/`, and miss `develop` and `release/1`. A commit that is based on yet another branch sends that branch's commits again.

**The gateway filters.** The owner's answer is unchanged: up to 512 refs, or the names of the large runs and the data of those below 8 KiB.
The gateway searches the runs for each pattern. Selecting in the actor would put each advertisement into the queue of the repository's writes.

## Measurements

`bench hot-repository --clients 64` with edits of 1.4 KB, three nodes and the generator on three cores, single runs of 6 s:

| Branches | Token | Pushes/s | Server CPU for a push |
|--:|---|--:|--:|
| 5,000 | Unrestricted | 361 | 3.1 ms |
| 5,000 | One branch | 803 | 1.8 ms |
| 600 | One branch | 798 | 1.4 ms |
| 64 | One branch | 935 | 1.1 ms |

The advertisement has the same size at every count, but the CPU time of a whole push still grows. With 5,000 branches, the nodes' profile has about 130 µs for an advertisement.
A fifth of it is a call to the actor, which is repeated for each version above 512 refs because a batch's result omits the runs. The workers were not profiled.
