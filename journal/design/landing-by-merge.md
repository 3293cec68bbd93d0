# Landing by merge

## Problem

A [replay](landing.md) hides from Git that a commit has landed. After a revert, `git pull --rebase` applies the commit again and `git pull --no-rebase`
keeps its change, and the next landing restores it. The server tried to detect that by trial merges, which had to imitate Git's rename detection and
line alignment. They grew to about 1,100 lines in some twenty fixes, and still left five known issues: two that restored changes, one that refused
good merges, and two that read the whole recent history.

## Invariant

A commit has landed on a branch exactly if the tip reaches it, or reaches a commit that names it in `landed-from`. A landing adds only
commits that have not landed, and its merge base is the newest landed commits of the source. No content is compared.

With a merge, the landed commit is an ancestor of the tip, so every client's git computes the same base as the server.

| What else touches the data | Consequence |
|---|---|
| Compaction, flattening, collection | They move objects, so the cache is keyed by ids. It holds only what follows from the tip's id |
| Forced push, rollback, failed batch | The cache is dropped unless the new tip descends from its own. A batch adds to an overlay |
| Failover, eviction | The cache is rebuilt on demand, and the result must not depend on what it has |
| Fork | The pin carries the setting. A fork's own value wins, so "unset" and `merge` are different values |
| Restricted fork | The landed pack copies every pushed object that has no unrestricted copy |
| Backup, restore | The setting is in the backed-up state |
| `PATCH` during a landing | The commit names the setting that it was prepared with, and is stale otherwise |
| Upgrade | See below |

## Decisions

| Question | Choice | Why |
|---|---|---|
| Push option or setting | Setting | Mixing both ways on one branch brings the problem back |
| Fast-forward with a merge under `rebase` | Refused | It is how a merging pull restores a change, and the setting promises linear history. The REST strategy still fast-forwards, as forks update that way |
| REST commit with `land` | One commit on the tip, under both settings | No client has an earlier id of it. A merge would store an intermediate commit for nothing |
| REST `merge` and `squash` | Unchanged, without `landed-from` | They are documented as `git merge`, and have no limit on the distance |
| Author of the merge | `gitfleet` | The pusher's name may be in another encoding, or malformed but admitted |
| Cluster version 4 | An upgraded owner merges, and the setting gets 503 | Replaying without the trial merges would be weaker than both releases. An owner of 06eae7c skips an ancestor, and a new one honors its headers, so owners can alternate |
| Storage | One pack with the merge and what the repository lacks of the pushed pack | An agent that never pulls sends all its commits each time, which would take quadratic space. Above 64 KiB both packs are kept |

A third copy made by 5c1499f [lacks its original](../bugs/third-copy.md). By the rule it is now a new commit where only that original has landed.

## Constant cost

A plain search for the merge base walks back to the base in every landing: a prototype reached 184 to 209 landings a second, against 576 to 748 with a cached
ancestor set. That cache handled one branch and a chain of new commits, and ignored `landed-from`. `merge.History` answers three questions.

**Is this commit an ancestor?** It reads ancestors in order of generation, only as deep as a search needs. The frontier survives an error, so a history
beyond the budget of a shared worker is completed by the next few calls.

**Does it have a copy?** A copy can have a lower generation than its original, if a replay on another branch skipped commits.

| Option | Outcome |
|---|---|
| Search only down to the generation of the base | Misses that copy, depending on what the cache has |
| Walk the whole range if the branch has merges, as before | Every landing walks back to its base |
| Do so only if it has both merges and copies | That is every upgraded repository |
| Keep an index of exactly the commits above a floor commit | Lowering the floor takes three walks that cannot resume, so a shared worker would never finish one of 100,000 landings |
| **Mark the commits that reach all unread ancestors** | Chosen. The mark holds for descendants and forever, so a search follows first parents to a marked commit, and walks the range only if there is none |

Only the last was built.

**Does one landed commit reach another?** After a merging pull, the source meets the branch at several commits, of which the old ones are redundant.
Each ancestor records the oldest commit of a chain of tips, the spine, that reaches it. A comparison walks only to the spine.

## Several merge bases

I expected criss-cross histories to be rare, and two bases to suffice. In the simulation, where agents merge each other and outdated tips, about a quarter of
the landings have several bases, and 7% have more than two. An agent that always merges the tip that it fetched before its last landing adds one level of
bases each time, and would have been refused at the 17th. So up to 16 bases are merged, oldest first as in Git, and the merged bases are cached with their objects.

Clean merges are not associative if a change was made twice and reverted once. Git's order of bases with equal commit times depends on its traversal, so then
each is tried as the last, and differing results are refused. With four or more bases that is not every order. Bases that conflict are still refused.

`go test ./internal/git/merge -run CrissCross -merge.histories 60000` runs 300 histories of 300 steps. No merge was refused, and every tree was that of git.

## Measurements

`bench landing` with 64 writers. The three nodes and the generator shared four cores of a busy machine (load average 30 to 50 on 32 cores).
Three alternating runs of 8 s:

| Version | Landings a second | Server CPU for each, µs |
|---|---|---|
| 06eae7c | 1,740, 1,832, 2,220 | 886, 804, 798 |
| `merge` | 1,640, 1,853, 2,090 | 1,004, 911, 909 |
| `rebase` | 2,270, 2,219, 2,366 | 701, 776, 781 |

A merge costs 13 to 14% more than the old replay. It stores two commits and two versions of each changed directory instead of one.

With `--rate 1200`, one run each, the average grows alike in both versions. The benchmark's directories grow too, and I did not separate the causes.

| Version | CPU over 9,400 landings, µs | Over 102,000 |
|---|---|---|
| 06eae7c | 1,229 | 1,359 |
| `merge` | 1,337 | 1,472 |

One closed-loop run landed 142,667 commits in 100 s, at 1,370 to 1,770 a second in the first seven seconds and 1,310 to 1,970 in the last eight.
Checking its clone then took minutes. `git log` is quadratic if thousands of merged commits have one old commit time: 6.3 s for 40,000, against 0.3 s with
a commit graph and `--topo-order`, which the benchmark now uses.

The histories of one repository share 14 MiB, about 600,000 commits. Several branches that each need 100,000 landings of history can exceed that, and are then read again.
