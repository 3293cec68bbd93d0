# New deltas

## Problem

The planner only reused stored deltas. Git stores the newest version of a file whole and older ones as deltas on it, so a client that was behind in an imported history received every changed file whole: 30 times stock git's bytes for git/git ten commits behind.

## Choosing the base

Git sorts by name and size and tries ten candidates for each object. The tree comparison already meets the other version of each changed path, its **counterpart**, so one candidate may be enough. The counterpart is often stored as a delta on the object itself. The writer then follows counterparts for up to 16 steps, to the first that does not depend on the object, and finally takes the client's version.

Bytes relative to `git upload-pack` 2.39.5 on the same pack, without bitmaps. "Behind" counts first parents of git/git.

| Candidates | 10 behind | 100 behind | 1,000 behind | `--depth=50` |
| --- | --- | --- | --- | --- |
| None | 30.03 | 4.13 | 4.91 | 4.04 |
| Objects that share a link of the stored delta chain | 18.83 | 2.88 | 1.77 | 1.34 |
| The client's or first version of the path, then those | 0.97 | 0.96 | 1.12 | 1.65 |
| The direct counterpart before all those | 0.97 | 0.95 | 0.92 | 1.02 |
| 16 steps of counterparts before all those | 0.97 | 0.95 | 0.88 | 0.94 |
| The same, keeping the better of two | 0.94 | 0.94 | 0.88 | 0.94 |
| 16 steps, then the client's or first version (chosen) | 0.97 | 0.95 | 0.88 | 0.94 |

The wrong guess was that the stored chains would be needed, to find similar files in a depth-1 clone. They saved under 2% there, and were removed. Such a clone is 1.01 to 1.06 times git's size without any new delta.

In a thin pack, an object that is stored whole also gets one try. Limiting that try to the client's version cut the CPU of django's `--unshallow` from 9.2 s to 3.4 s (git: 10.5 s), but raised its size from 0.80 to 1.08, and that of 1,000 commits of git/git from 0.88 to 0.95. It was not kept.

## Deepening, partial clones and reverts

Random sequences of fetches from pallets/flask and psf/requests found three kinds that the table above lacks. Sizes are
relative to `git upload-pack`, for the fetches that had exceeded 1.25.

| Fetch | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Moves a shallow boundary (9) | The new boundary commit was compared with the client's newest commit, and up to 128 KiB of the client's own objects were sent again | Compare with the client's commit of the nearest generation, and always remove the client's objects | 2.1 to 10.5, median 3.4 | 0.99 to 2.1, median 1.11 |
| With a filter (21) | The pack was never thin, because a partial clone fetches the base of every `REF_DELTA` again | Thin if the client accepts offset deltas, with which no `REF_DELTA` has its base in the pack | 1.3 to 6.4, median 1.8 | 0.90 to 1.6, median 1.00 |
| Contains a revert (3) | The client's version was selected again. It and its successor were each other's counterpart, so one went whole | Skip an object that an earlier commit replaced | 1.6 to 4.5 | 0.93 to 0.99 |

Removing the objects of 16 more of the client's commits improved one of the nine, from 1.8 to 1.35, and was not kept.

Before these changes 54 of 505 random fetches exceeded 1.25 times git's size plus 2 KB. With new seeds afterwards 7 of 599 did,
by up to 2.3 times, all into shallow clones. The total was 0.94 of git's.

## Better bases for large entries

A comparison of each entry with stock git's, in random sequences of six shallow fetches, found three more causes.

| Cause | Worst ratio | Change |
| --- | --: | --- |
| A stored delta was reused whenever the client had its base, although another of the client's objects was much closer | 59 | In a thin pack, a large stored delta is compared with one on its counterpart and on its origin |
| A renamed or copied file has no counterpart | 16 | Try four objects of about its size whose stored deltas end in the same object, and four others |
| Objects of an old branch were in one of the client's commits beyond the 64 that were searched | 6.9 | A deepening searches 1,024 |

An entry is large from 1/256 of its pack, and the searches of one pack end at an estimated 100 ms. A full clone and a derived depth-1 clone try
only the first four objects, and only for a delta that they would have to rebuild. By itself, the first change took the fetches from redis and libgit2
above 1.25 times git's size from 17 of 240 to 1. The second took those from generated histories from 26 of 384 to 7 of 1,440. The third took those from git/git
from 3 of 120 to 1, an `--unshallow` at 2.1 times. The next table has seeds that were not used for these changes.

| History | Fetches | Above 1.25, before and after | Worst ratio | CPU, s (git) |
| --- | --: | --- | --- | --- |
| Generated, with many renames and copies | 2,400 | 231, 2 | 16, 4.3 | |
| redis | 120 | 16, 0 | 15, 1.21 | 10.2, 11.8 (25) |
| libgit2 | 120 | 4, 0 | 1.64, 1.15 | 9.6, 11.2 (25) |

Two attempts made that `--unshallow` worse. Searching 8,192 commits gave 3.7 times git's size, and comparing each of them with its parents gave 5.2.
That sequence was not repeated later. An `--unshallow` directly after a clone of git/git at depth 1, 50, 130, 220 and 1,000 had 0.86, 0.85, 0.78, 0.81 and 0.94
times git's size.

These searches made an agent's small fetch several times as expensive. They now skip commits and reused deltas below 1 KiB, unless the client is
shallow and the pack has more than 32 objects ([mixed-scenario.md](../measurements/mixed-scenario.md#changes)). The table above precedes that.

## The encoder

It skips the common prefix and suffix, indexes the rest of the base in blocks of 16 bytes, and probes up to 16 blocks for each position. It takes 14% of the planning time; loading objects through their stored chains takes 42%. The index is at most 2 MiB, and both objects spill to files beyond 4 MiB. Results share the worker's cache of rebuilt entries, keyed by object and base.

Replaced incompressible files cost 20 ms a MiB before the encoder gave up. It now skips one position for each 512 bytes without a match, and rejects such a MiB in 0.3 ms. The packs of both histories grew by at most 0.3%.

The fast deflate level for thin packs was removed. With it, the cached bytes of an object depended on which request came first, which could end a [resumed clone](derived-clones.md#losing-a-derived-pack-during-a-clone).

## Result

Server CPU in ms of a three-node cluster for the first request, and of `git upload-pack`. One run each on a busy machine.

| Request | git/git before | after | git | django before | after | git |
| --- | --- | --- | --- | --- | --- | --- |
| 10 behind | 91 | 51 | 110 | 25 | 20 | 54 |
| 100 behind | 497 | 472 | 742 | 342 | 256 | 299 |
| 1,000 behind | 2,521 | 1,661 | 5,814 | 1,130 | 716 | 1,690 |
| `--depth=50` | 13,560 | 5,910 | 22,340 | 763 | 864 | 2,483 |

A delta is cheaper than deflating the whole object, so the smaller packs mostly cost less. django's sizes are 0.79, 0.73, 0.76 and 1.04 of git's.
