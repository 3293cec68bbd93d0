# Content API

## Problem

Platforms read logs, trees and files and create commits without cloning. That has to fit in a 128 MB worker on a
million-object repository, and must not add a second write path. Current timings are in [docs/api.md](../docs/api.md#latency).

## Decisions

- **A commit is a push.** The actor builds a pack and stores nothing; the gateway sends that pack through the push
  path with the expected parent. It costs a second call to the owner (3 ms in all), and validation, policy,
  compare-and-swap and failover need no new code.
- **The log cursor is the tip and a count.** A cursor that holds the walk's frontier would make each page cost the
  same, but it repeats commits under clock skew unless the order is by generation, which is not the order of
  `git log`. Repeating the walk on the commit graph inflates nothing: the first page takes 1.2 ms, and all 77,001
  commits of the large repository take 2.0 s. The total is quadratic in the number of pages.
- **The compare cursor is a path.** Git's tree order is the byte order of full paths, so a page skips earlier
  directories without reading them.
- **Size decides the worker before any output.** Sizes come from the pack index, so a file or archive above 2 MiB
  moves to an exclusive worker while the request can still be repeated. A slow client then holds that worker.
  Spooling in the gateway would avoid that and was not built.
- **A feed cursor contains the repository id.** A bare sequence number would continue silently in another repository
  that reuses the name.
- **Unknown query parameters are errors.** Ignoring `?branch=x` would return the default branch as if it were `x`.

## What testing found

- The comparison with `git ls-tree`, seven entries a page, found that a full page reported its unread entries as a
  malformed tree.
- Reformatted request bodies produced Go's layout string as the message for a bad time. It now names RFC 3339.
- A screenshot of the status page showed 9 under-replicated shards out of 8, because one count included the system shard.
