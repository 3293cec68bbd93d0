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
