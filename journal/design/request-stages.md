# The stages of a slow request

## Problem

At 0b2bdf3, a push that took 4 s logged nothing. The gateway knew only the total, and nearly all of that was one call to the
repository's owner on another node. An operator could not tell a slow client from a queue, a worker or a disk.

## Options

This entry was written after the implementation. Only the last option was built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| A histogram for each stage | It shows that some requests were slow, but not which repository or token, nor which stages belonged together |
| Sampled distributed traces | A sample that is drawn at the start misses the rare slow request, and the operator needs a collector |
| Each node logs its own slow calls, with a request id | Every call would carry an id, and the answer would be spread over several logs |
| **Return long stages with the response of the call** | Chosen. The gateway writes one record that has the whole answer |

A stage under 5 ms is dropped before the context is searched, and a response without stages has no additional byte. Stages follow the
encoded result, where 679e562 ignores them. Repeated stages are summed, and a request has at most 24.

Slow requests, client errors and server errors each have their own limit of 10 records a second, so a client with a wrong token cannot
hide the other two.

## Cost

A dropped stage takes 115 ns and no allocation, including both reads of the clock (a microbenchmark on a busy machine). The context
that holds the stages was not measured by itself.

## Limits

Stages nest, so they do not add up to the duration. The transfer of a pack to the client is not a stage. A rejected push has the
status 200, so it is logged only if it is slow; `gitfleet_push_rejections_total` counts it.

## Node names

About 30 messages printed a node's id, which is a hash of its name. Most are in packages that have no placement map, such as the Raft
core. Passing a resolver into each would have changed their interfaces for the sake of messages. Because the hash is the same in every
cluster, a process-wide table of known names is safe, and `NodeID.String` reads it. A `Format` method that also covers `%d` was rejected:
the query of a chunk stream formats an id that way. A test searches the source for `node %d` in errors instead.
