# Forks with several refs

## Problem

A rollout that was branched from a saved workspace had one ref. Its default branch and its fork point were the workspace's synthetic commit, so the
default diff showed the agent's untracked files as deleted, and a push to `main` was not a fast-forward.

## Invariant

A fork with `refs` shows exactly the objects that those commits reach, and what it stores later. Each of the commits is visible in the parent.

## Decision

A restriction had one root. The fork first drops each commit that another one reaches, which leaves one for a workspace, since its commit has every branch
as a parent. Of the remaining commits, the one of the highest generation becomes the root. The others, the further roots, go into the tag list: the blob
in the fork's first pack that already listed the visible annotated tags. `keep_tags` excludes `refs`, so a list has only one kind of object.

| Option | Why not |
|---|---|
| A list of roots in the lineage | The lineage is in the catalog and in every call to an actor. 10,000 roots would add 200 kB to each push |
| A synthetic commit with all roots as parents | The root has to be in the inherited layers, where forks share its reachable set. Clients could also fetch that commit |
| A second blob beside the tag list | Collection, flattening, backup and the quota would each need a second case |

| What reads or moves the list | With further roots |
|---|---|
| The check of a commit | Searches from the root, and for the rest from all further roots in one walk |
| The check of a tree or blob | Searches near the root, and then loads one reachable set for all roots, whose cache key covers them |
| Flattening, Git LFS | Use that set. The check for dangling pointers covers every root |
| Collection | Already kept every listed object as a root during the retention. An immediate one replaces the restriction |
| A merge from the parent | Copies the objects instead of sharing the parent's newer layers, which may lack a further root's history |
| Whole forks, backup, salvage | Carry the lineage and the blob unchanged |
| Upgrade | Refused before cluster version 5. An older owner would ignore `refs`, and create a whole fork |

The model tests of visibility and of collection draw such forks among the others.

## No command for an existing checkout

Attaching a fork to the checkout of a sandbox image takes three commands of plain git, which the manual lists and a test runs. A command of our own would
have to guess which local branches and changes of the image to discard.

## Measurements

Three nodes and the client shared four cores of a busy machine. The parent had 20,000 commits, and no listed commit reached another. Medians of 15 forks:

| Fork | Time | Fetch of a further root's blob by id |
|---|--:|--:|
| `commit` | 37 ms | |
| 3 refs | 41 ms | 1.4 s for the first walk of the history, then about 0.1 s |
| 100 refs | 48 ms | about 0.1 s |
| 10,000 refs | 238 ms | about 0.2 s |

The largest costs about 190 ms of CPU in all processes. A profile of the gateway gave it about 40 ms, mostly JSON. The workers, which also write the refs
to three databases, were not profiled. `BenchmarkForkRefs` in `test/product` times such forks.
