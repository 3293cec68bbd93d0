# A branched rollout omitted amended work if its parent was no fork

Found by an independent model-run check of the rewritten workspaces.

**Invariant:** the default diff of a fork at a workspace starts at a commit that precedes the agent's work, or the command fails.

An amend in a depth-1 clone creates a root commit. If the parent had no fork point, the search for a merge base with its default branch found
nothing, and the fork's diff started at the amended commit. Now the saved shallow commit takes the place of the fork point, with the same check that
the workspace reaches or has amended it. The agent had that commit, so it reveals nothing.

That check also read only the default branch, so the fork failed if the agent had renamed it. It now reads every branch and `HEAD`.

Cost: one more comparison for a parent that is no fork.

Test: `TestForkWorkspace_keepsTheTaskAndHidesTheSolution`.
