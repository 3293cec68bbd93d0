# A branched rollout exposed the solution, and a workspace's patch was wrong

Found by an independent model-run evaluation fleet, and by a test of the connectors.

## The fork

**Invariant:** a fork at a workspace shows only the workspace's history and the task's commit, and its default diff is that of its parent.

Without a fork point and a default branch, `SelectForkRefs` took the parent's tip, which had the solution. Now it takes the merge base of that
tip and the workspace, or else the saved `HEAD`.

If the agent had amended the task's commit, it took a merge base or the agent's tip as the fork point, so the patch gained or lacked changes.
Now `refs/fork-point/task` keeps the parent's fork point.

Wrong guess: that keeping the parent's fork point is always safe. In a whole fork whose agent works on an older branch, it is the solution,
and the graph is the same as after an amend. So it is kept only if the saved default branch has a commit with its author and date, as an amend
or a rebase leaves. Otherwise the command refuses and asks for `--fork-point`.

Test: `TestForkWorkspace_keepsTheTaskAndHidesTheSolution`.

## The patch

**Invariant:** the tree of a save is the one that `git add --all` would stage.

It held unconverted bytes and no gitlinks, so its patch deleted submodules and the files outside a sparse checkout, and rewrote files with
`eol=crlf`, `ident` or LFS. [Format 2](../design/workspaces-follow-git.md) has both trees.

Tests: `TestSave_storesThePatchOfGitDiff` and `TestWorkspace_losesAndLeaksNothing`.
