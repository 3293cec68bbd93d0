# Other waits for one particular peer

## Problem

After [reads stopped waiting for one follower](second-follower.md), the paths of a fetch, a push and a fork were read for the same mistake. This was a review of the code. No benchmark shows these waits, because
the main job's parents stay in warm caches.

| Wait | Could another peer do? | Outcome |
|---|---|---|
| A fork reads and pins its parent; a token's own repository is checked | No, only the leader knows the current record | Its round now asks the second follower |
| An inherited layer, or the rows of a small pack | Yes, any replica | **Changed.** A read left its source only on a reported stall of 0.6 s. A starved node reports none, and a paused one was awaited until its connection timed out, after 1.2 s or more |
| A listing, a revocation or the audit log confirms many shards | Yes, the other follower | **Changed.** It waited 200 ms and then woke the groups for rounds. It now asks the other followers after 20 ms |
| A large pack is replicated | Yes | Already the first of all copies |
| A commit, while [the slowest follower is deferred](raft-batching.md#deferring-the-slowest-follower) | Yes | Unchanged. The wait is 8 to 16 ms, once, and the slow follower is then the deferred one |
| A chunk of a large pack, or a derived clone | Yes | Unchanged. A repetition costs a chunk or a build, and would send a burst of clones past the cache peers |

## Invariant

Layers and rows are immutable, so every source returns the same bytes. A term list counts for a shard only if the leader finds its node among the current voters, and in its term. A set of leaders is reused
only with the term versions of exactly the nodes that confirmed it, and not at all if one node gave two versions.

## When a source is slow

| Option | Verdict |
|---|---|
| After a fixed delay, or a percentile | Not built. A layer's time depends on its size, and in a burst every node would pass over the cache peer |
| The capacity monitor's verdict | Not built. It needs seconds, and covers only nodes that share a shard |
| **After 20 ms, probe the source and the next one. Hedge if the source needs twice as long, plus 20 ms** | Chosen. A long read on a responsive node, a slow reader and a saturated cluster all cause no second read |

That costs two small calls for a read that takes over 20 ms. A source that is still being dialed is not passed over.
