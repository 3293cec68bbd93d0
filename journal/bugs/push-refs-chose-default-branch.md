# A token with `push_refs` chose the default branch

- **Found by:** an independent test of the core promises.
- **Symptom:** An agent pushed `agent-7/work` before the maintainer pushed `main`, and every clone checked out the agent's files.
- **Cause:** The actor adopted the first branch of any writer.
- **Invariant:** No request of such a token changes the name of the default branch.
- **Fix:** Its writes adopt only the branch that is the default already. So a repository with `AdoptsBranch` can now have branches, and only the creation of one counts.
- **Rejected:** Settling on `main` at the token's first write. The maintainer's later `master` would then give empty clones.
- **Cost:** None measured. During a rolling upgrade, a node of release 0.5 still adopts the branch.
- **Test:** `TestDefaultBranch_isNotChosenByATokenWithPushRefs`.
