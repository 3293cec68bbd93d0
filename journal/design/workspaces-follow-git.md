# Workspaces let git decide, and store two trees

This replaces the choices of [the first design](workspaces-as-one-commit.md) about the listing, filters and the stored tree.

## Problem

Independent model-run tests found about twenty bugs in workspaces. Most had one cause: to save about 25 ms, the code imitated git's listing
and guessed what git-lfs would upload. The others came from one tree serving both the restore, which needs exact bytes, and the patch, which
needs git's conversions.

## Options for the tree

| Option | Outcome |
|---|---|
| Only the tree of `git add --all` | A restore changes mixed line endings, and depends on the `core.autocrlf` of the new clone |
| Unconverted bytes, but the index's blob for unchanged files | The patch still rewrites every line of a changed CRLF file |
| That tree for the patch, and a second one with the bytes if they differ | Chosen. It needs format 2, which release 0.5 refuses to restore |

A second cache for converted files was not built: `text=auto` depends on the blob in the clone's index, and a sparse checkout has its
attributes only there. So conversions run on a copy of that index, and each save reads the changed and untracked files that have a conversion
or a filter again, as `git add` would. An unchanged file whose checkout has CRLF is stored as the blob of the index and a record, so that it uses no
quota. Each save reads such files to verify that. Unchanged files with `ident` or an encoding are still uploaded once.

`git lfs push` runs in every save where git-lfs is installed. Every test for skipping it would be another guess.

## Cost

Milliseconds for `workspace save` after a one-byte edit in a depth-1 clone, with git 2.39, git-lfs 3.3 and one local node, on four cores of
a machine with a load average of about 60. Three series of 15 saves alternated between the versions. The table has their medians and the slowest save.

| Tree | f6cda109 | Now, without git-lfs | Now, with git-lfs installed |
|---|---|---|---|
| 20 files | 200, 206, 104; 461 | 245, 240, 115; 692 | 371, 305, 189; 749 |
| 7,000 files in 3,200 directories | 166, 236, 141; 327 | 306, 342, 231; 564 | 378, 498, 312; 715 |

Three restores of the large tree took 1.0 to 1.2 s before, and 1.6 to 1.7 s now. A first version always built the second tree: its medians
without git-lfs were 2.1 to 2.6 times those of f6cda109 for the large tree, against 1.4 to 1.8 now.

## The seeded test

`TestWorkspace_losesAndLeaksNothing` draws sparse checkouts, filters, LFS settings, conflicts, ignore rules and a kill, and uses git as the
oracle. About 140 cases with other seeds and both git 2.39 and 2.56 found [one more leak](../bugs/workspace-ignored-files.md). They also showed
that one staged pointer to a missing object fails the whole `git lfs push`, so the second attempt now lets it upload what it can.
