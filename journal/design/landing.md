# Landing without retries

Superseded by [Landing by merge](landing-by-merge.md) as the default. It still describes the setting `rebase`.

## Problem

Twenty agents that edited disjoint files with `pull --rebase` needed 9.8 attempts for a commit, and a branch took about 180 commits a second,
because each winner must first fetch.

## Where the rebase runs

In a content request, a rebase would still race with other writers. It therefore runs inside `Prepare`, where the tip cannot move. A landing
is rewritten into an ordinary update of its branch, and its new objects pass the same validation as a pushed pack. Merges and landing REST commits are the same
mutation with options, so there is one write path.

The pushed commits are not stored if the result fits in 64 KiB: its pack copies the entries that it needs. Keeping both packs would double
the pack count and store an unpulled chain again with each landing. A larger pack of a Git client is kept, like any pushed object, and garbage
collection removes the replaced commits.

## Commits of another repository

Keeping the pack was wrong for a merge: a squash is how one drops a secret from a history, and every reader of the target could fetch that history by id.

| Option | Why not |
|---|---|
| Mark entries of a stored pack as hidden | Every reader that sends or merges whole packs would need the mark, and the bytes would stay |
| Transfer only the files of the source's tip | The merge needs the commits, and the source's version of a merged file would stay readable |
| Commit the result of `Ingest`, and rebase it if the tip has moved | Two places decide a landing, and the intermediate commits stay |
| **`Ingest` tries the merge and stages the objects that the result needs** | Chosen. `Prepare` repeats the merge with both packs, and publishes only the reduced one |

If `Prepare` needs more than 64 KiB of a pack that was not reduced, it refuses and the gateway sends the pack again as a spool. That covers packs that
travel in the log, and a rebase that would still have fast-forwarded during its upload. It also covers a branch that changes the same directory or file between the two merges; see [racing-squash.md](../bugs/racing-squash.md).

Sharing a parent's layers makes the source's history readable for good, so a squash or a replaying rebase from the parent now copies.

## Never landing twice

| Option | Why not |
|---|---|
| Rely on the merge becoming empty | The change lands again after a revert, and conflicts after a later edit |
| Patch ids, as `git rebase` | A tree diff for every commit since the base, and the id changes with the context lines |
| A table of landed ids | New stored state, which forks and mirrors would lack |
| **A header `landed-from` in the replayed commit** | Chosen. It follows the history through forks, and disappears with a forced push |

Finding the header means reading every commit since the base, which is 120,000 after a minute at the target rate. The actor keeps an index of
hashed ids for each branch. It advances only to committed tips, keeps its progress when a call is refused, and is dropped when it is four times
deeper than any search needed. A commit that became empty was first dropped, as `git rebase` does. It then left no header, and
landed again after a revert. It is now kept as an empty commit, which needs no other record.

The first version looked only for the id of each source commit. When a parent rebased a fork's commit and the fork then rebased from its parent,
the copy came back and undid a later revert. The headers of the source commit must count too, but `git commit --amend` keeps them, so trusting
them would silently drop the amendment. The header `landed-tree` tells a copy from an amended commit.

## REST commits

A landing REST commit was first a three-way merge that refused every file changed on both sides. That cannot see a change that repeats the parent's
content, which got 201 although the tip kept another version. Of 32 concurrent writes to one file without `expected_parent`, it refused 26.
The landing now carries the request's paths, and copies exactly those.

## Small uploads

Git omits only what is behind an advertised id that it has, and a depth-1 clone has one. Advertising the last 1,000 commits would add 51 KB to
every push and still cover only half a second of a busy branch. `push.negotiate` is off by default. The server instead advertises the commits at which
a repository was cloned. A depth-1 clone of libgit2 that was 300 first-parent commits behind uploaded 376 bytes.

The owner first kept those commits in memory, and lost them with a failover or a collection. No design without state works, because
the request for an advertisement says neither what the client has nor that it will land:

| Option | Why not |
|---|---|
| Advertise all former tips from the ref feed | A session's 54th push would carry 2.7 KB, and a long-lived branch 52 KB, although nobody cloned them |
| Only the tips that another token replaced | Agents often share one token |
| Advertise the trees of the tip | Every file that changed since the clone is still uploaded |
| Store the cloned commits in the layer's summary | Every stored version and every fork would repeat them |
| **One catalog row for each repository** | Chosen |

Only the first clone of a commit writes, and it does not wait for the log. The clone of a new fork writes nothing, and the pushes of such a fork test one
flag. After a collection the actor says once which commits remain, since advertising a removed one would make its push fail for good.
dulwich stores an advertisement by name and so kept only the last `.have`; it gets numbered names. After 600 commits that were each cloned, a collection
and a failover, the landing requests of git 2.39, git 2.56 and dulwich had 871 to 881 bytes with their headers.

The report does not use `option refname`, because git would move its tracking ref to a commit that it lacks.

## Speed

`bench landing --server-cpus 0-11 --warmup 2s --duration 25s` on an idle 32-core machine, three runs each, alternately:

| Version | Commits a second | p99, ms |
|---|---|---|
| First | 1,657, 1,734, 1,846 | 63 to 65 |
| With the changes below | 2,130, 2,259, 2,423 | 48 to 51 |

The worker's one thread is the limit, and its profile was flat. The changes were timed only together; these are their shares of the worker's
samples before and after, on a busy machine:

| Change | Before | After |
|---|---|---|
| Entries below 400 bytes are not compressed | 6.0% | below 2.4% |
| No check whether a pack can be sent verbatim | 5.9% | 0 |
| Lookups are cached within a batch | 13.0% | 9.1% |
| Blobs and the replaced pack stay out of the object cache (garbage collector) | 6.0% | 3.8% |

The last one was also expected to shrink `MoveObjects` after a compaction, which stayed at 6%. Not tried: one pack for a whole batch, which would save
most of the second indexing and of the compactions, and preparing a batch while the previous one replicates.

With all files in one directory, parsing its three versions took half of the time. Skipping the entries that the commit left alone raised the average
of a 15 s run from 367 to 447 a second, in one run each on a busy machine.

`BenchmarkLanding_wideDirectory` starts with the full 7,000 files, a tree of 266 KB. Skipping whole runs of equal entries in the merge and in packing
raised it from 166, 180 and 173 a second to 188, 205 and 224, alternately, at a load average above 100. What remains is SHA-1 with collision detection (38%: the pushed tree
once, the result twice), validating both trees (29%) and checking the tip's entries while copying them (19%). The two unavoidable hashes bound any gain at 4x.
Not done: indexing the result without validation would gain about 1.4x, but that validation is the only independent check of a merged tree.
