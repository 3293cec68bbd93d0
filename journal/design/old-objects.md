# Old objects, shallow fetches and the agent session

## Problem

In a restricted fork, one blob of `HEAD~3` needed the [change table](restricted-forks.md) of the whole history. A deepening
compared its first commit with whichever commit of the client had the nearest generation, even on another branch.
All times below are single runs on a busy machine.

## Visibility

| Option | Outcome |
| --- | --- |
| Store for each object a commit that has it | Not built. That commit may be on a branch that the fork does not reach, and older packs have none, so the table stays. |
| Search outwards, anew for each request | Not built. `git blame` sends one request for each version. |
| **Search outwards, and cache the state of the search** | Chosen. It ends at about an eighth of the table's cost. |

The first order was by generation. A blame in a depth-30 clone of sympy then cost 7 times stock git's CPU, because merged branches
have old generations. Breadth first, it cost 0.3 times in a longer session. The nearest ten first parents come first, since a second
parent may differ in most files. `git diff HEAD~3` in a sparse clone of matplotlib fell from 3,670 ms to 85 (stock git: 217).

The search made a very old object dearer at every further fork point, although the table existed: 193 ms of CPU for sphinx, where 679e562 took 24.
A worker that has loaded a reachable set of a family now searches an eighth as far, which gave a mean of 96 ms for 29 fork points, each worker's first
search included.

A profile showed 52 ms of search for each request, against 11 ms for the reachable set. The search now pauses once it has walked the root's tree and
spent 1/64 of its budget on ancestors. The worker then asks the table's builder whether it has the table, with a timeout of 50 ms, and continues only
if it does not. That cut the search to 6 ms. Decoding the table in the read buffer saved another 2 ms. Asking before any search was rejected, because
a diff of recent commits would then wait for another node and an exclusive worker. The worker's own record of families was first removed and then
restored: a fork that reaches its large packs completely has a cheap reachable set, but never a table.

| Server CPU for sphinx in ms, three alternating runs | 679e562 | Before | After |
| --- | --- | --- | --- |
| A very old tree at a further fork point | 23, 24, 20 | 89, 90, 100 | 26, 24, 27 |
| 30 forks, sparse clones and `git diff HEAD~3` | | 3,570, 3,551, 3,852 | 3,614, 3,735, 3,380 |

## Sizes

240 random shallow fetches from astropy and git/git were planned in one process and compared with `git upload-pack`.

| Change, cumulative | Above 1.25 times git's bytes | CPU for git/git, s (git: 208) |
| --- | --: | --: |
| None | 52 | 47 |
| Compare with the child or nearest complete ancestor; remove what any named commit has | 10 | 38 |
| Choose among the bases by size | 6 | 45 |
| For distant commits, try each base, for up to 150 ms | 3, at most 1.42 | 56 |

Comparing a merge's second parent only with the merge made a depth-50 clone 11% larger, so it is also compared with the previous
commit. In generated histories, 100 of 329 fetches exceeded 1.25 before, and 43 of 1,287 with other seeds afterwards, by up to 4 times. The total is 0.98
of git's. The inspected ones lack a delta between different paths, or are an `--unshallow` whose shared part repeats objects.

Blobs that are wanted by id have no path. Pairing those whose stored deltas end in the same object took their packs from 1.3 to 1.9
times git's size to 1.0 to 1.1.

## CPU

| Change | Gain by itself |
| --- | --- |
| Cache the 4 KiB blocks of small deltas | A walk of astropy's trees makes 18,000 reads instead of 130,000 |
| Skip equal runs of tree entries by comparing bytes | Within noise. The wrong guess was that parsing dominates; memory traffic does |
| A clone at an old commit uses the change table | Selection takes 10 to 30 ms instead of 0.7 to 2.4 s. The first one pays 1.0 to 4.5 s for the table |
| Remove the selection of commit diffs as whole packs | A loss: 25 µs instead of 19 for a fetch that reaches the actor, and 142 instead of 18 with an empty cache. It also failed two tests that require such a fetch to read no pack, so the selection was restored |

The last row and the separate traversal for clones were removed for simplicity. Stored pushes answer nearly all small fetches.

## Rows above stock git

The session now measures the servers' idle CPU before each clone, and reports it for the duration of each command. These are all rows
of two sessions that exceeded the peer. A second run repeated the sparse and shallow clones of redis on a less busy machine.

| Server CPU, ms | gitfleet | Idle part | Peer | Second run, gitfleet / peer |
| --- | --: | --: | --: | --- |
| redis, shallow `--unshallow` | 3,102 | 530 | 2,712 | 2,184 / 2,732 |
| redis, shallow `pull --rebase` | 31 | 11 | 25 | 15 / 25 |
| redis, sparse `--unshallow` | 533 | 20 | 477 | 400 / 449 |
| sympy, shallow `--unshallow` | 7,178 | 1,119 | 6,730 | |
| sympy, sparse `--unshallow` | 1,883 | 78 | 1,745 | |
| sympy, first sparse clone | 120 | 6 | 114 | |

In the second run only the sparse `bisect` was above the peer: 23 ms, of which 12 were idle, against 21. A blobless `--unshallow` is a walk
of all trees for both servers. Planning one of redis in a single process takes 350 ms, and took 480 while it also measured the deltas on several
parents. Trying only the client's version for objects that are stored whole saved up to a fifth of the planning and sent 2 to 10% more, so it was dropped.

The search for [better bases](new-deltas.md#better-bases-for-large-entries) first also ran for blobs that are wanted by id. A `diff` in a sparse clone
then took 103 ms instead of 27, for 1% fewer bytes. Both runs above still had that cost.

On new histories the sparse `--unshallow` is further above the peer. For sphinx, three runs took 1,387, 1,383 and 1,365 ms against 793, 1,075 and 1,126.
Planning a similar one in a single process takes about 700 ms, of which 71% is the walk and 13% new deltas, and makes 49,000 reads.

## The CPU of an unshallow

`perf record -e cpu-clock -F 999 -g` ran around `bench evaluation --cases session --clones sparse,shallow`. The servers' samples during the client's
HTTP transfer were classified by their stacks; [the table](../../docs/performance.md#real-histories) has the result. The peer was not profiled.

The wrong guess was that the other half of the time went to the cluster. For the sparse clone of sphinx, the nodes take 96 ms and planning
takes 1,190 of 1,446. Of the walk's 742 ms, 389 load trees through their delta chains, and 61 of those are checksummed reads. No single function
exceeds 5% of the profile. In werkzeug's shallow clone, the new deltas (171 ms) cost more than the excess over the peer (82). In its sparse clone, the
excess of 75 ms is less than the 90 outside planning, of which 32 are the attempt in a shared worker. All four rows remain above the peer.

| Change | Gain by itself | Outcome |
| --- | --- | --- |
| Read small whole trees through the block cache too. In this pack of sphinx, 23% of the trees are whole | Reads take 163 ms instead of 201. The total is within noise, and the packs are the same | Kept |
| Measure no deltas to choose among a merge's parents, as a derived `--unshallow` already does | 3 to 15% in single runs, for up to 0.4% more bytes | Not kept: packs grow, and the three rows that ran beside the peer stayed above it |

## Left open

A change table now stays for an idle day. In git/git on a very busy machine, the first old blob took 6.8 s, one in another fork 0.8 s, and one
in a third fork 1.05 s after 215 idle seconds. The first walk remains, and its profile has no large avoidable part. Starting it with the first
restricted fork was rejected: most batches never need it, and it would hold an exclusive worker while their first clones are derived.

After 25 deepenings of sympy, the client had about twice as much on disk as stock git's, for similar bytes received. The probable
cause is that more entries are thin, and git appends their bases.
