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

## The behavior in release 0.5

### Revisions

`ref`, `base` and `head` are resolved in Git's order. Expressions such as `main~2` are not supported.

1. A full object id.
2. `HEAD` or `@`: the default branch, which is also the default value.
3. `NAME`, `refs/NAME`, `refs/tags/NAME`, `refs/heads/NAME`, `refs/remotes/NAME`, `refs/remotes/NAME/HEAD`.
4. Seven or more digits of the id of one commit or annotated tag.

A read uses the first match and peels tags. A fork refuses a name with several matches; a full ref name has one.

### Reading content

| Endpoint | Equivalent | Notes |
|---|---|---|
| `refs` | `git for-each-ref` | `peeled` is an annotated tag's target |
| `commits` | `git log REF`, or with `base` `git log BASE..REF` | No path filter |
| `tree` | `git ls-tree --long` | With `recursive=true`, `git ls-tree -r`: `name` is the path from the directory. Modes are canonical: `100664` is `100644` |
| `raw` | `git cat-file blob` | Any size, as `text/plain` or `application/octet-stream`. The `ETag` is the blob's id. It honors `If-None-Match`, `If-Range` and a `Range` of one interval |
| `compare` | `git diff --raw --numstat --minimal BASE HEAD` | Also reports `merge_base`: of several, one with the newest commit time. A change of type is `modified`. A rename is a `deleted` file with `renamed_to` and an `added` one with `renamed_from` |
| `diff` | `git diff --binary --full-index BASE HEAD` | `git apply` accepts it. It is empty if nothing differs |
| `search` | `git grep -I -n` | `q` is plain text, or with `regex=true` an RE2 expression. `ignore_case=true` ignores case. With either, `q` must be UTF-8. The carriage return of a CRLF line is searched, but is not in `text` |
| `archive` | `git archive --format=tar.gz` | `prefix=package/` adds a top-level directory, which npm and Nix need. A prefix cannot start with `/` or contain `..` or `.git`. No commit header. Modes are 644 and 755. Ignores `.gitattributes`. An archive of 2 to 512 MiB of files is built once for all forks, unless it has `lfs=true` |

- In a fork, `base` defaults to the **fork point**: the commit at which its default branch started. If that branch was not inherited, the first
  inherited one among the next 15 values of `default_branch` before a write counts. Only a
  [prune](../../docs/garbage-collection.md#erasing-a-secret) that removes that commit moves it.
- `compare` and `diff` take a `path`, which selects one file or directory without wildcards. With `merge_base=true` they start at the merge base,
  like `git diff BASE...HEAD`, and so omit what an agent merged from `base`.
- `tree` and the endpoints after it also take a revision that names a tree, and `raw` a blob.
- Cursors keep the first page's commits, so paging is consistent while branches move.
- Commits are converted from their `encoding` header. Other invalid UTF-8 appears as U+FFFD; such a ref or path also
  has a field whose name ends with `_base64`, such as `path_base64`. Percent-encode those bytes in a query.
- Years are clamped to 1970 through 9999, and a time zone of 24 hours or more appears as UTC.
