# The parts of a shard, and the path of a cold clone

## Problem

In release 0b2bdf3 the leader embedded the replica, which embedded the node's service. Their 114 methods shared one
namespace, so nothing showed which work needs leadership, and several fields were set after construction.

## Three packages

`shard/replica` has the work of every replica, `shard/owner` that of the leader, and `snapshot` the caches of layers
and derived packs. The owner depends on the replica. `snapshot` knows neither: it gets one function that exports a layer.
Four cycles had to be broken.

| Cycle | Solution |
| --- | --- |
| Applying an entry wakes the owner's loops and invalidates its caches | The owner creates a `replica.Observer` before it opens the replica |
| The Raft host opens replicas, which need the host | The host passes itself to `OpenStateMachine` |
| The host reports to placement, which calls the host | `placement.Receiver` precedes the host, and `placement.Service` follows it |
| The repair of a database also classified a lost snapshot, which needs a confirmed read | Only calls on actors load inherited layers, so the owner does it |

Seven alternating pairs of `bench session` (200 sessions, 8 to 10 s, three nodes on two cores of a very busy machine)
gave 1,228 to 1,783 operations/s per server core before and 1,321 to 1,528 after, with medians of 1,410 and 1,469.
That excludes only a large change.

## Calls between node and worker

A trace of the first depth-1 clone of a fork of flask, with one inherited pack and the builder in the same worker, showed
four calls to the worker (refs, `ls-refs`, fetch, build) and seven to the node. Five remain. The time saved was not
measured: it is two local round trips.

| Call to the node | Outcome |
| --- | --- |
| The inherited layer | Kept. A shared worker repeats it for a layer above 128 KiB, after charging the size |
| Open the index | **Removed**: mapping it opens it |
| Map the index; open the pack | Kept. The node owns the files and loads missing chunks |
| The derived pack | Kept. It is what makes one node build for the whole cluster |
| The directory for a new extent | **Removed**: a worker gets it at its start |
| Commit the extent | Kept |

A builder in another worker loads the layer, the index and the pack again.

## What stays

- **Seven exclusive queues.** They are four levels, and a depth-1 clone uses three: fetch, derive-leaf and database.
  Upload, content, fetch and write share the top level. Merging those would not shorten any path, and would bring back
  the starvation in [worker-pool.md](worker-pool.md). Merging the two derive queues could deadlock, because a reachable
  set waits for change tables.
- **Stored pushes in the leader.** This is the node's only use of the packages that read objects. It rewrites entry
  headers of at most four packs of 32 KiB, and a test that erases their zlib streams shows that it inflates none.
  Sending those fetches to the actor costs [11% of the main job's CPU](shortcuts.md).
- **Replay of effects for exported layers.** It decodes refs and copies packs as bytes, four replays at a time.
  See [layer-distribution.md](layer-distribution.md).

## Speed

Four clusters of four nodes ran [time-sliced](../measurements/fleet-scenario.md#method) sessions with TLS on a busy guest. Two of 38277f6,
before the new layout and the split, needed 1,443 and 1,463 µs an operation. Two of 7316f04 needed 1,423 and 1,448.

## The behavior in release 0.5

### Other requests

| Request | Steps |
|---|---|
| Advertisement, `ls-refs` | The owner answers from cached refs, while a follower confirms its term. Above 512 refs it names their immutable sorted **runs**, which the gateway caches and merges |
| Capabilities of protocol v2 | The owner returns the object format. It confirms its term only to refuse |
| Fetch, clone | The actor returns a **pack plan** of inline bytes and extent ranges, which the gateway streams from its chunk cache. The last few pushes are sent without the actor |
| Fork | Three log entries: a pending record, a pin in the parent's shard, and the live record. A whole fork needs no actor |
| [Landing, merge](../../docs/merging.md) | A push in whose step 3 the actor builds the new commits (`worker/actor/landing.go`, `git/merge`). For another repository's commit, the gateway first fetches the missing objects (`gateway/merge_transfer.go`) |
| LFS upload, download | An object is a list of uncompressed entries in an ordinary pack (`git/lfs`). So an upload is a push without refs, and a download a pack plan without its framing |
| Listing, revoking a namespace token | A broadcast to every shard, through a tree of nodes that share a shard and are therefore already connected |
| Delete | One entry frees the name. Bounded batches collect the data once the restore window has ended and no fork pins it |
| [Backup, restore](../../docs/backup.md) | The command line reads records and their immutable layers through a gateway (`storage/backup`). A restore commits them as effects of a nameless repository, pins its ancestors, and then gives it its name (`shard/catalog/imports.go`) |
| Audit log | The entry of a change stores its record in the same shard (`shard/catalog/audit.go`). A read is a broadcast that merges them (`cluster/router/audit.go`) |
| [Namespace feed](../../docs/feeds.md#the-feed-of-a-namespace) | The entry of a push adds its event to the shard's outbox. The owner forwards that in batches to the one shard that stores the feed, which drops repetitions |
