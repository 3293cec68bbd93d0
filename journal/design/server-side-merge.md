# Merging on the server

## Problem

The server may not run git, and a clean merge must have exactly git's tree. Two correct three-way merges can differ, because the result depends
on how lines are aligned and on which files count as renamed. Refusing is always allowed, but each refusal sends an agent back to a clone.

## Lines

| Option | Outcome |
|---|---|
| A library's diff and diff3 | `git merge` aligns with the histogram algorithm and then slides hunks. No available Go library does either |
| Merge only between lines that are unique in all three versions | Not built. Histogram picks anchors that are unique in a sub-range, and can cross such a line, so the rule proves nothing |
| `aymanbagabas/go-udiff` | Its search stops at 100 edits, so it gives neither a second opinion nor line counts for larger changes |
| **Histogram and sliding written here, checked by Myers from `sergi/go-diff`** | Chosen. A result counts only if both alignments give it |

Where git's histogram falls back to Myers (a region whose common lines all occur more than 64 times), the merge is refused. Disagreement and
fallback together cost 70 of 59,301 random merges, of which a quarter have only five distinct lines, and none of libgit2's. The library has no work limit
other than a timeout, so the histogram result bounds its cost in advance. It also produces the patches and line counts.

## Renames

A rename changes a merge only if the other side changed or deleted its source, or added a file to a directory that vanished. Only those files
are compared with the added ones, by git's similarity measure with a margin of 5 points.

The first version refused every rename whose source the other side had changed. Following the unambiguous ones took one more pass over the trees:

| Refused, of the merges that git completes | Without | With |
|---|---|---|
| 100,000 random histories | 7.5% | 2.2% |
| libgit2, 6,246 merges | 8 | 7 |
| git, 21,985 merges | 492 | 273 |

Half of the first figure for git's own history had several merge bases that conflict, or more than two. Those are not supported: git merges
conflict markers into the base, in an order that depends on dates.

## What the comparison with git found

No clean result ever differed from git's tree, with 2.39.5 or 2.56.0. Both versions crash on a few random combinations of renames,
so the test bisects its input and requires a refusal there. That is why a rename to the path of a former directory is refused. The two versions
disagree with each other on at least 9 of the 100,000 histories, all of which are refused.

    go test ./internal/git/merge -v -merge.histories 100000 -merge.repository GIT_DIRECTORY
