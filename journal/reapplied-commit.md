# `git pull --rebase` landed a reverted change again

The documents admitted it, and a script reproduced it. A replayed commit has other context lines than its original, so git does not recognize it. After a revert,
`git pull --rebase` makes a new commit without headers, which landed.

| Option | Result |
|---|---|
| Skip a commit with the author, message and change of a replayed one | `git cherry-pick` of the original makes the same bytes on purpose, and would be dropped silently |
| Report the landed commit with `option refname`, so that git's fork point drops it | Built, and it fixed the script. But every replayed landing printed a false value of the branch, `origin/main` held it until the next fetch, and a fetch without `+` was rejected |
| **Refuse such a commit** | Chosen. Nothing is lost, and another message lands it on purpose |

The copy must be an ancestor of the commit: the model test showed that a merge can bring an unrelated copy into a fast-forward.

An independent model-run test showed that the change still landed if the trial merge was refused, as for a `merge=union` file. The added and removed lines are then compared instead. That refused a second, equal change of which the first was never undone, so the parent must now lack the change (`TestLanding/duplicate`). A partial revert, or a change that only reorders lines of such a file, still lands again.

The search covers the newest 10,000 commits below the base, or 64 if every commit time equals its author time. An older copy is not found.

Cost: each landing reads up to 64 commits, and one with rewritten commits up to 10,000. Not measured. A deliberate cherry-pick needs another message.

Test: `TestLanding/reapplied` and `TestLanding/attributes`.
