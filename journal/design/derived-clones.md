# Pack plans and derived clones

## Problem

Ten thousand forks of one baseline are cloned within a minute, some after pushes, while the parent keeps moving. Planning a depth-1 clone of 5,000 files from cached trees takes 0.6 to 0.8 ms. At an old commit of a deep history it took 758 ms, because most objects were deltas on versions that the clone omits.

## Reusing stored entries

Git rejects shifted offset deltas, delta cycles, and deltas whose base a shallow clone omits. So:

- An offset delta is sent verbatim only if every entry from its base up to it is. Otherwise its zlib stream gets a `REF_DELTA` header.
- A base in the same response must be the stored base itself or a copy in an older pack. Those relations cannot form a cycle.
- Any other delta is rebuilt as a whole object, unless the client is known to have the base.

These rules were later replaced by [offset deltas](offset-deltas.md) and [new deltas](new-deltas.md).

One omitted tree forces new headers on the tree deltas that span it. Beyond a segment limit, short ranges are therefore copied to a spool and only long ranges stay references. A clone of `main~100` of a 1.7 GB pack became 64 segments with a 65 MB spool.

## What names a derived result

| Option | Outcome |
| --- | --- |
| Ancestor snapshots, tips, depth and filter | The starting design. Each push to the parent gives later forks a new snapshot and a new tip, so they share nothing. |
| The leading packs up to the last large one, and the commits at which the history enters them | Chosen. Small pushes to the parent and to the fork are both a suffix. A repository that is not a fork shares the results of its forks. |

## Shallow clones after pushes

Sending the baseline's derived pack plus the new objects is valid, but leaves dangling objects in the client. Instead, the tree comparison runs in both directions and yields the objects to add and to remove. Removal is wrong only for an object that another path still names. The derived result lists the repeated objects, and removing one of them falls back to a walk of the whole tree. A spooled depth-1 result has a table of its entries, so entries can be left out.

`BenchmarkServe` (5,000 files, trees cached, no RPC), in µs, three alternating runs at a load average near 100:

| Clone | no derived result | no cache of rebuilt entries | both |
| --- | --- | --- | --- |
| depth 1, untouched | 849, 613, 719 | 3.8, 2.7, 2.9 | 11.1, 4.8, 2.9 |
| depth 1, after 1 push | 984, 641, 716 | 251, 227, 237 | 369, 294, 142 |
| depth 1, after 54 pushes | 2583, 1264, 941 | 5687, 5499, 5502 | 3948, 1181, 580 |

The wrong guess was that the walk dominates after pushes. After 54 pushes, rebuilding the pushed deltas does. Each worker now keeps 4 MiB of rebuilt entries. They help the forks of a moving parent, but not the first clone of a fork's own pushes. What remains after one push is a scan of the index entries, which reads no tree.

## Histories that move, and clones at many commits

Three things made depth-1 clones of django repeat work. Server CPU is that of a three-node cluster on a busy machine.

**The key named a restricted fork's root,** so each `"ref": "main"` fork of a moving parent derived its own pack. A visible commit reaches only visible objects, so a derivation within the inherited packs now ignores the restriction.

**Only a pack with a quarter of the objects before it was large.** After 30 equal pushes, every clone rebuilt the deltas of all but the first few. For a shallow clone, any pack of 256 objects is now large, and so is a run of small packs whose deltas add up to 4 MiB. For a full clone, 4,096 objects since the last large pack suffice.

| Repeated depth-1 clone | Before, ms | After, ms |
| --- | --- | --- |
| One push | 15 to 24 | 9 to 28 |
| 30 pushes of 1,140 commits | 1,001 to 1,329 | 10 to 24 |
| One push and 29 of 15 commits | 532 to 667 | 12 to 33 |

The ranges omit the first clone and one outlier in each series, of up to 173 ms.

**Each commit rebuilt all of its deltas.** That is 12 to 38 MB of content; deflating it takes 60% of the time and loading it 30%.

| Option | Outcome |
| --- | --- |
| A faster deflate level | Level 1 saved about a third of the time for git/git and made the packs 4 to 12% larger, for every later clone. Not kept. |
| Derive an anchor commit, and the difference from it | Not built. A lone clone would pay for both, and derivations would wait for one another. |
| Copy rebuilt objects from whichever nearby clones the builder already has | Chosen. The bytes are the same with or without them, so resumption still works. |

512 consecutive generations have one builder, so that it has near neighbors. Planning time in ms for each of 30 random commits, at the density of 500 in the whole history, two runs:

| Neighbors | django | git/git |
| --- | --- | --- |
| None | 242, 237 | 563, 570 |
| The nearest | 107, 106 | 159, 166 |
| The nearest on each side (chosen) | 102, 98 | 139, 145 |

## Unshallowing

Planning `--unshallow` of git/git takes about 10 s with [new deltas](new-deltas.md). Of 16 concurrent ones on two exclusive workers, four reached the queue's timeout of 60 s. A derivation can now exclude commits and be thin, so clients with the same shallow commits share one: all 16 finished in 20 s instead of up to 70 s, for 18 s of CPU instead of 136 s. That needs those commits to lie in the stable packs; otherwise the result would repeat the client's trees, and the request is planned alone.

## Losing a derived pack during a clone

Only its builder has a derived pack, so that node's crash aborted the clones that were streaming it.

| Option | Outcome |
| --- | --- |
| Readers copy the whole pack at once, and a stopping builder waits for them | Kept. It shortens the window but does not cover a crash inside it, or a lost cache file. |
| Replicate the pack before its first use | Not built. It delays every first clone and still depends on caches. |
| Rebuild the extent and substitute it in the old plan | Not built. Nothing proves that the unread bytes are equal, and the pack's checksum would cover whatever was sent. |
| Plan the request again and skip the bytes already sent | Chosen. The gateway keeps a CRC-32 of what it sent, and continues only if the new pack has the same size and the same beginning. The response is then exactly the new pack. |

Planning is deterministic: a depth-1 clone (7.7 MB) and a full clone (976 MB) of `HEAD~20000` of the 1.6 GiB history were byte-identical after each of two cluster restarts. A compaction between the two plans can change the bytes. The clone is then aborted, which is why the first option stays.

## The first clone at each of many commits

The target is 120 ms of CPU for a first depth-1 clone, over 500 commits of a real history. A profile of django divided the workers' time as follows.

| Part | Share | Change |
| --- | --: | --- |
| Rebuilding and deflating the objects that no neighbor has | 34% | None. `prewarm` sorts its commits, so each has the nearest neighbor |
| Walking all 3,000 trees | 21% | The set of objects is the neighbor's, minus and plus the difference. Its repeated objects are carried along as a superset |
| An attempt in a shared worker that ends at the work limit, partly within the other rows | 15% | After one such refusal, the history's derivations go to a reserved exclusive worker for a minute |
| Searching better bases for the same large files | 11% | That worker keeps the results, also the failed ones |

These figures are the server CPU of a fork and its clone in ms, for 100 of 3,500 commits, which is the density of 500 in the newer half of django. Three nodes
shared four vCPUs, whose host withheld up to half of their time. That about doubles every figure, so the two versions ran at the same time, and only the ratios hold.

| | Before | After |
| --- | --: | --: |
| First clone, in random order | 383, 370 | 289 |
| `prewarm`, and the first clone after it | | 170 and 91 |
| Repeated clone | 48, 63 | 61, 48 |

Applied to the 177 ms that a quiet machine had measured, the ratio of 0.76 gives about 135 ms, so **the target is missed without `prewarm`.** Rebuilding is
now 69% of a derivation, and deflating 50%. A faster level would save a third of that once, and cost 4 to 12% more bytes in each of the 20 clones of a commit.
The first clone after `prewarm` still copies the pack to its gateway and hashes it.

`prewarm` is a fetch whose plan the owner drops. It keeps nothing longer than a clone does, because a derived pack has object contents, which must leave the
caches within minutes of a garbage collection. A fork with `commit` starts the same fetch. Its client may want a blobless clone or none, so a gateway runs
only one of those at a time. That start saves waiting and no CPU, and its gain was not measured.

## The behavior in release 0.5

### Bursts of forks

When thousands of forks of one baseline are created and cloned at once, they share almost all of the work.

- Concurrent forks of one parent pin it with one log entry.
- One node sends each layer to the others, whole the first time and later as differences.
- On more than five nodes, the chunks of the baseline's packs are spread over the caches of 16 nodes.
- One node builds the inherited part of a clone or `--unshallow`, the **derived pack**, for the whole cluster. Depth-1 clones of nearby
  commits share that work and most of their cached bytes.
- From its 16th request, the kernel sends a response from one file.

The first depth-1 clone at a commit waits for its derived pack. A fork with `commit` starts that work, unless its node is doing so for another fork.
Before a batch at many commits, run `gitfleet repo prewarm NAME COMMIT...`, or send their full ids as `commits` to `POST REPO/prewarm`. It derives the
packs in the order of the history, which costs less, and returns when all exist. Start the batch at once, because a pack expires after 3 minutes without use.

A clone that loses its derived pack continues at the same byte. It fails if a tag update, compaction or collection has changed those bytes, and the version that it began with is no longer stored.
