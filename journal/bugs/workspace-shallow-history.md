# A restored workspace had the wrong history

Found by an independent model-run evaluation fleet, and by a test of public bug reports. After the manual's `clone --depth 1` and restore,
`git pull` refused unrelated histories or restored a reverted change, and an amend made a root commit.

**Cause:** the restore kept the shallow boundary of the new clone, which hid the ancestry between `origin/main` and the saved branches.
The fetch also passed the saved clone's boundary, and so downloaded all older history.

**Invariant:** a restored clone has at least the history that the saving clone has after `git fetch`, and all that it had itself.

A save records its boundary. A restore fetches the workspace commit alone to read it, then everything down to that boundary, and removes the
new clone's shallow commits that a saved or tracked branch reaches. A save of format 1 has no record, so it gets the whole history.

| Option | Why not |
|---|---|
| `git fetch --unshallow` | Right, but every restore costs a complete clone |
| `--deepen` until the merge bases appear | It moves every boundary, and no depth is known. A merge base does not protect an amend |
| `--shallow-since`, `--shallow-exclude` | Commit dates are not ordered, and the boundary has no ref |
| `--depth=1` of each boundary commit | It cuts a deeper clone, and a refused restore would have changed the clone |
| Declare the saved boundary in a temporary `GIT_SHALLOW_FILE` | Chosen. The server stops there, also at commits that the client lacks. The real file changes under its lock, after a walk has found no gap |

Cost: a shallow clone needs two fetches instead of one, and three if `main` has moved.

Tests: `history_test.go` in `internal/workspace` against stock git, and `TestWorkspace_restoredCloneHasTheHistoryOfTheOriginal`.
