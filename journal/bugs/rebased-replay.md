# A rebased commit restores a reverted replay, and no exact rule can refuse it

An independent model-run test showed it across an upgrade from release 0.4, whose landings were replays. `landing=rebase` has it too. The server replays commit C as
C', somebody reverts C', and `git pull --rebase` in the agent's clone turns C into C'' on top of the revert. The next landing restores the change.

The report proposed to refuse a commit with the author, author time and message of a replayed one. But C'' has the same bytes as `git cherry-pick C`
on that revert, which is how a user deliberately restores the change, and which the manual accepts as a new commit. Equal requests need equal answers, so a rule
must refuse both or neither. Release 0.4 refused both, with [heuristics that had their own bugs](third-copy.md).

The default, `landing=merge`, keeps C itself in the history, so git never copies it. For replays the manual prescribes a reset instead of a pull.

Test: `TestLanding_knownIssueAcceptsTheRebaseOfARevertedReplay` shows that the two commits are equal, and is an expected failure.
