# The feed of a namespace

## Problem

A harness had to follow 10,000 feeds. One feed must lose no event across failovers, cost nothing for idle repositories and shards, and add
almost nothing to a push, at 16,000 shards and 30,000 pushes/s.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| The gateway merges the shards' feeds | A cursor has 16,000 positions, and each reader polls every node |
| The same with a time as the cursor | A wrong clock loses events |
| A push also writes to a feed shard | A second commit for each push, and the feed's outage stops the namespace |
| Forward only to subscribers | Subscribing is a write to every shard, and a harness that connects late has no history |
| An outbox in the push's own entry, forwarded to one shard for each namespace | Events arrive after the acknowledgment, and are stored twice |

The feed shard keeps the last log position of each source shard. Every leader sends its outbox in order from the oldest untrimmed event, so
that position identifies all repetitions, also those of a deposed leader.

## Batching

At the peak a shard has two pushes a second and a node thirty, so batching by the sender gains little. The receiver holds the calls and
commits them together: after 25 ms if the feed shard has a reader, else after 5 s. A node has one call at a time for each feed shard, so
the receiver also sets the rate of calls, without a subscription. A reader that connects ends the long delay. A source trims its outbox every 30 s.

The worst case is a namespace for each repository in a large cluster. Little is then shared, and a push costs up to one more call and log entry.

Because events are delayed, a stream without a cursor would start with earlier pushes. It waits 200 ms and skips the leading events that
are older than the request. Those were committed before `ready`, so a wrong clock cannot hide a promised event.

## Measurements

CPU profiles of 25 s at 190 pushes/s, on three nodes on two cores, without a reader. One sample is 2 µs a push.

| Outbox | Node CPU for each push, over all replicas |
| --- | --- |
| A catalog row for each event, and a signal to a loop that scans the rows | About 100 µs: 30 to insert, 53 to wake and scan, 11 to trim |
| A slice that becomes rows only at a checkpoint; the push's goroutine queues the event | About 10 µs. Inserting and trimming had no sample |

The guess that a row and a wake-up were negligible was wrong by a factor of ten. In the worker, attribution with its test for a forced update
had 4 of the 49 samples of `Prepare`.

An event followed its commit by 28 ms (median of 100, maximum 34), with 100 repositories in the namespace and with 20,000. In one process
with two replicas and the log in memory, 1,000 senders with one event a call reached 34,000 events/s to one reader on a third of a core
(three runs, busy machine). The 25 ms delay set that rate. It omits the senders' connections and the gateway's JSON.

At 30,000 pushes/s in one namespace, the limit of 256 MiB keeps about 40 s of events.

## At the user's full load

At 30,000 pushes/s the feed held 33 s, one reader got 18,600 events/s, and replicas kept every event decoded until their next checkpoint, five minutes later.

**Invariant:** each event is in its shard's outbox, in the feed or in both, and the feed stores it once, after the earlier events of that shard.
Checkpoints, snapshots and recoveries treat the new rows like the old ones. The search for a purged repository's events reads the feed too, and skips lifecycle events.

| Question | Options | Choice |
| --- | --- | --- |
| Where partitions are stored | A shard for each, or one shard and a filter | One shard. N is then the reader's choice, released cursors and the common order remain, and a sender still makes one call. It limits a namespace to what one Raft group applies |
| The cost of N readers | Decode and test each event, or store a header | Rows hold encoded events behind 9 bytes of type, hash and length. A reader decodes only its own |
| Memory | A separate log file, or earlier checkpoints | 32 MiB of new rows request a checkpoint. A file would need its own snapshot and repair |
| Several events in one entry, as in an expiry | A second number in the origin, or a counter | The index is the larger of the log index and the last one plus 1. It is stored only when it runs ahead, and trims and duplicates work as before |
| A reader of ref updates, in a namespace that only deletes | One floor, or two | Two. With one, events that it never asked for would expire its released cursor |
| A filter that omits everything | Nothing, or a cursor | A `progress` event, sent only to streams with a filter |

### What delivery costs a push

These counts follow from the intervals. With 8,192 shards, few pushes share a shard, and a trim was an entry of its own.

| For each push | Before | Now |
| --- | --- | --- |
| Trim entries: 3 nodes at 270 pushes/s; 12 at 3,000; 1,000 at 30,000 | 0.1; 0.03; 0.01 | None while the shard has a push, creation or deletion every 10 minutes: that entry carries the trim |
| Calls to the feed shard, with a reader, on 1,000 nodes | Up to 1, because full entries ended the delay | At most 0.13. A small call is held for 250 µs times the number of held calls, up to 250 ms |
| Entries of the feed shard | At most 40 a second, or one for 256 KiB | The same |

`bench/feed` sends the calls of 1,000 owners to a local cluster, and checks each repository's order at the readers.

### What stands in the way

On a quiet machine the feed [meets its target](../measurements/figures-before-0.5.md#large-namespaces). The following runs show it under overload.
Three nodes and the benchmark shared four cores of a machine with a load average of 25 to 130, so these single runs bound nothing but the CPU time.

| Offered events/s, readers | Delivered | Lag in s: p50, p99 | Server µs for an event |
| --- | --- | --- | --- |
| 60,000, 1 | 42,152 | 1.3, 4.8 | 49 |
| 60,000, 1, at the highest load | Not finished after 22 s | | |
| 60,000, 8, with `--feed-max-bytes 128MiB` | The readers fell behind the retention, and got 400 | | |
| 30,000, 1 | 17,468 | 5.4, 6.0 | 58 |
| 30,000, 8 | 25,931 | 0.4, 2.2 | 50 |

In the first run, applying took 22% of the nodes' samples, the gateway 14%, Pebble's compactions 12% and checkpoints 9%. Each node's memory peaked near 1 GiB.
No run had a repeated or reordered event. At 50 µs, the feed's shard and gateway would take 1.4% of the 3.7 ms that the main job spends for each push; the senders were not measured.

A quiet machine must show whether the rate is reached. The limiter is the first suspect on a busy one: it charges a gateway about 9 µs for each event as elastic work,
which may get only 2.5% of that node's CPUs. Partitions on several gateways divide that.

## The behavior in release 0.5

### Cursors

Without a cursor, a stream has every push that starts after its `ready` event. To continue without a gap or a repetition, reconnect
to any node with the last cursor that you received, as the parameter `cursor` or the header `Last-Event-ID`. This also holds across failovers.

A cursor whose events are no longer [retained](../../docs/limits.md#storage) gets 400, and one that a [forced recovery](../../docs/recovery.md#force-recover)
or a recreation may have invalidated gets 409. A namespace's cursor survives a recovery or forced removal that
dropped no event of its shard's feeds. Checking that needs every shard, and gives 503 while one is leaderless.
Then open a stream without a cursor, and read the present refs. Otherwise a namespace's cursor
stays valid for as long as every later event is retained.

### The feed of a repository

With `cursor=0` it starts at the repository's creation, or gets 400 if the first events are no longer retained. The refs that a fork inherits have no event, so to mirror the refs, list
them and follow the feed from the first page's `event_cursor`. The event is available when the push is acknowledged.

When a repository is deleted or expires, an open stream gets the remaining events before its `failure` with the code `not_found`. A purge,
or a `DELETE` without a restore window, first waits up to 3 seconds for the open streams. Until an hour after the last push, a stream that is still behind then
gets its events from the feed of the namespace, where a large one is `truncated`. If that feed no longer has them, the code of the `failure` is `invalid`.
No stream can be opened or resumed on a deleted repository. The feed of its namespace keeps the events.

In a fork with `ref` or `commit` that release 5c1499f or an earlier one created, the first event lists the inherited refs, without `token_id`.
