# Visibility in restricted forks

## Problem

A fork at a ref or commit may read only what that root reaches. Release 0b2bdf3 computed this set when it
activated the fork, by walking every tree of the history, and shared it only between forks with the same root. Generated
baselines of 500 commits hid the cost. On django it was 2 to 3 s for each distinct commit, again after each push
to the parent, and again after 3 idle minutes. Even an advertisement waited for it.

## Options

| Option | Outcome |
| --- | --- |
| Store the set with the fork | Rejected by size: up to 70 KB of bitmap for django, in the log and the database of each of 10,000 forks. The fork would also wait for it. |
| Bitmaps for spaced commits, stored beside the index after the acknowledgment | Not built. A fork pins a version, so the forks made right after an import would never see them, nor would the packs of 0b2bdf3. Both need a second mechanism, which then suffices alone. Each root would still cost a walk of up to a few hundred commits. |
| The same, before the acknowledgment | Not built. It adds the walk to every import, also of repositories that are never forked at a commit. |
| A lazy test inside each object lookup | Rejected. A lookup cannot fail or wait, and it does not know the path at which to search. |
| **Check only the ids that a client names** | Chosen. It stores nothing, and old forks and packs gain at once. |

Every link of a visible object is visible. The set was therefore consulted almost only for objects whose answer was
known. Traversals now run on the unrestricted packs, and take the oldest copy of an object even if a fork sees it only
because it pushed another one. A derived clone no longer depends on the root, so forks at one commit share it with whole forks.

## Checking a push

The indexer needs delta bases before it knows the paths of the push. A search of the root's tree without paths reads up to
3,200 trees in django. So the pack is indexed against all objects while the lookups are recorded. The finished index gives
the commits, their difference from their parents gives the few trees to search, and those contain the bases and
links of a usual push. If a recorded object turns out to be hidden, the pack is indexed again against the exact set.
Mapping that case to "missing object" would be simpler but wrong: a push may contain its own copy of the hidden object.

Git omits from a push only what the trees of its edge commits have, so it never needs more than those trees.

## The last resort

A want of an old or hidden tree or blob still needs the set. It is now the union, over the root's ancestors, of the
objects in which each commit differs from its parents. These lists, the **change table** of a pack, are derived once for
all roots. Busy machine, one run each:

| Repository | Objects | Table, MB | CPU of the first request, s | Of each further root, ms | Of each root in 0b2bdf3, s |
| --- | --: | --: | --: | --: | --: |
| django | 431,000 | 2.7 | 2.6 | 56 | 1.6 |
| git/git | 414,000 | 1.7 | 9.5 | 56 | 4.3 |
| Generated, 500,000 commits | 5,000,000 | | 20 | 450 | |

The table sizes are those of packs with all refs. The last row precedes the depth-first search below. On it, a fork at an old commit with
its clone took 67 ms, a push 4 to 5 ms, and 450 `ls-remote`s had a p99 of 139 ms.

The first request is slower than any one root was before, and stock git, which checks nothing, answers in 25 to 45 ms. The table
is a cache, lost after 3 idle minutes or a restart of its builder. Storing it would remove that wait for later forks. It was not done,
because among Git's commands only a partial clone that reads an old file gets here.

With flask sent as 2,283 pushes instead of one, a push took 4 ms, and an old tree 82 ms and then 31 ms for each further root. A fork at an old commit
with its clone took 167 ms instead of 54.

A history that keeps switching between large trees has a table far larger than itself. Such a pack gets none and is walked.

The commit graph was first searched in generation order with a roaring set: 57 ms for git/git and 2.9 ms for django.
Depth first with a dense bit set takes 15 ms and 2.0 ms.

## Kept tags

The tag objects of the parent are not reachable from the root, so they need their own rule.

| Option | Outcome |
| --- | --- |
| Copy them into the fork | About 600 KB for each fork of git/git. |
| A tag is visible if its commit is | It exposes deleted tags, and those that a restricted parent hides. |
| A tag is visible while a ref names it | Deleting the ref would hide an object that another tag may link to. |
| Their ids in the lineage | It travels with every call. |
| **Their ids in a blob of the fork** | Chosen: 20 bytes a tag, and one id in the lineage. |

## Checks

`TestHost_visibilityMatchesPlainWalk` compares every object of every fork in random chains with a plain walk. It failed for
each of three planted bugs: accepting a push that depends on a hidden object, a compaction that drops the fork's copy of a
hidden object, and flattening without the kept tags. A table that ignores the root failed the test of change tables.

What remains observable is time: refusing a hidden id takes longer than refusing an unknown one.
A prototype ran the whole search for every id that `Checker.Find` refuses. With 2,500 commits, one run each:

| Refusal of | Now | Prototype |
| --- | --: | --: |
| An unknown id | 0.5 µs | 2.3 ms |
| A hidden commit | 14 µs | 2.2 ms |
| A hidden blob | 2.1 ms | 2.1 ms |

It satisfied the test, but was dropped. Abbreviated ids, haves and the links of a push reveal the same by other paths. Nearly every fetch has an
unknown have, so equal times would need the walk of the [last resort](#the-last-resort) for ordinary fetches.

## The batch

10,000 forks of django at 500 commits take about 270 s of server CPU, of which the 500 derived packs are an estimated half. Three
nodes on 8 vCPUs used only 4.5 to 5.5 of them, and the slow pushes came with slow syncs of the log. Each derived pack has 9 MB
and is copied to every node, and some became hot packs as well: 18 GB of cache files on the one disk. Other programs used the same
disk, so single runs differ by more than some of these changes.

| Change | Short runs: pushes above 50 ms on the servers | Full run, s | Parent push p99, ms |
| --- | --- | --- | --- |
| None | 1.4% | 60 | 139 |
| Workers write a derived pack back at once | 0.7% | | |
| And nodes write fetched chunks back at once | 0.5% | 62 | 201 |
| The first, and hot packs from the 32nd request instead of the 8th (chosen) | | 49 | 152 |
| The same with the logs on tmpfs, to find the cause | | 47 | 52 |

With the logs off that disk, 4 of 10,470 pushes took more than 50 ms on the servers, instead of 109 of 10,496.
The wrong guess was that pacing the writes would meet the target of 50 ms. It does not reduce them. What should is a derived pack
that refers to its neighbor's bytes instead of copying them, or a gateway that relays one without storing it. [batch-writes.md](batch-writes.md) has the first.
