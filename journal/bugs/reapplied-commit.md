# `git pull --rebase` landed a reverted change again

Superseded by [Landing by merge](../design/landing-by-merge.md).

The documents admitted it, and a script reproduced it. A replayed commit has other context lines than its original, so git does not recognize it. After a revert,
`git pull --rebase` makes a new commit without headers, which landed.

| Option | Result |
|---|---|
| Skip a commit with the author, message and change of a replayed one | `git cherry-pick` of the original makes the same bytes on purpose, and would be dropped silently |
| Report the landed commit with `option refname`, so that git's fork point drops it | Built, and it fixed the script. But every replayed landing printed a false value of the branch, `origin/main` held it until the next fetch, and a fetch without `+` was rejected |
| **Refuse such a commit** | Chosen. Nothing is lost, and another message lands it on purpose |

The copy must be an ancestor of the commit: the model test showed that a merge can bring an unrelated copy into a fast-forward.

An independent model-run test showed that the change still landed if the trial merge was refused, as for a `merge=union` file. The added and removed lines are then compared instead. That refused a second, equal change of which the first was never undone, so the parent must now lack the change (`TestLanding/duplicate`). A change that only reorders lines has no net lines, so its moved lines are compared. After a partial revert the rebased commit is another change, which lands.

The search first covered 10,000 commits, or 64 if every commit time equalled its author time. It now follows the history as long as it has a replayed commit in every 10,000.
The actor keeps a Bloom filter of those commits, so most landings read only the commits since the previous one.

| Option for the rest | Result |
|---|---|
| Search the whole history | Built. In a fork of 300,000 imported commits, every landing exceeded the shared worker and was repeated in an exclusive one. With a fixed author date each took 2 s. A batch of forks would queue for those few workers |
| Refuse when the search ends early | It would refuse every landing on a history of over 10,000 commits |
| Compare more than four copies with one author header and message | Built. With fixed dates and one message, each landing needs a trial merge for every earlier one: 460 ms instead of 1.3 ms after 1,000 landings, during which the repository takes no other write. Refusing instead would stop such a client at its fifth |

Cost: an actor's first landing walks up to 10,000 commits beyond the last replayed one, and reads those from a day before its author time on. The filter takes at most 1.5 MB. A deliberate cherry-pick needs another message.
Each fork pays that once. With 60,000 replayed commits in the last day, an independent model-run test measured 19 s for the slowest of 100 concurrent first landings on 4 cores, against 0.21 s before. With 10,000 commits and 38 forks it was 0.44 s against 0.04 s. A bound on the walk would let reverted changes land again.
Forks have since come to [share the filter](first-landing-in-fork.md), and [recent commits do not end the search](reapplied-after-many-commits.md).

In a third copy, 5c1499f named the two earlier copies instead of the original. A commit with two unknown origins is therefore compared with all copies on the branch, not only its ancestors (`TestHost_Prepare_refusesAThirdCopyOfARevertedCopy`). An original that landed as a fast-forward has no header and is not in the filter, so that case remains.

Tests: `TestLanding/reapplied`, `/attributes` and `/reordered`, and `TestHost_Prepare_refusesAReappliedCommitFarBehindTheTip`. `TestHost_Prepare_keepsARevertOfAnOldLanding` and `TestHost_Prepare_boundsTheWorkOfTheFirstLandingInAFork` have the expected failures.
