# Content API

## Problem

Platforms read logs, trees and files and create commits without cloning. That has to fit in a 128 MB worker on a
million-object repository, and must not add a second write path. The timings are in [measurements-0b2bdf3.md](../measurements/measurements-0b2bdf3.md#rest-latency).

## Decisions

- **A commit is a push.** The actor builds a pack and stores nothing; the gateway sends that pack through the push
  path with the expected parent. It costs a second call to the owner (3 ms in all), and validation, policy,
  compare-and-swap and failover need no new code.
- **The log cursor is the state of the walk.** It was the tip and a count at first, so each page repeated the earlier
  ones, and pages beyond 20,000 commits needed an exclusive worker. A cursor with only the walk's queue had been rejected
  because it repeats commits under clock skew. The cursor now also holds the listed commits that the queue can reach,
  which a search bounded by generation numbers finds. If the state exceeds 2 KiB of ids, the cursor is the last state
  that did not, and a count. For 200,000 linear commits in pages of 100, one run each on a busy guest, the whole log fell
  from 30.8 to 9.4 s and the last page from 26 to 5 ms.
- **The compare cursor is a path.** Git's tree order is the byte order of full paths, so a page skips earlier
  directories without reading them.
- **Size decides the worker before any output.** Sizes come from the pack index, so a file or archive above 2 MiB
  moves to an exclusive worker while the request can still be repeated.
- **The owner spools responses above 64 KiB to an unlinked file**, at the worker's speed. Before, ten clients that did
  not read a 60 MB archive held all eight exclusive workers, and an eleventh got no response in 8 s. It now takes 0.25 s.
  Spools are limited to 4 GiB a node and need 2 GiB of free disk; beyond that a slow client still holds its worker.
  Spooling in the gateway would have left the worker dependent on the network between the nodes.
- **A feed cursor contains the repository id.** A bare sequence number would continue silently in another repository
  that reuses the name.
- **Unknown query parameters are errors.** Ignoring `?branch=x` would return the default branch as if it were `x`.

## What testing found

- The comparison with `git ls-tree`, seven entries a page, found that a full page reported its unread entries as a
  malformed tree.
- Reformatted request bodies produced Go's layout string as the message for a bad time. It now names RFC 3339.
- A screenshot of the status page showed 9 under-replicated shards out of 8, because one count included the system shard.
