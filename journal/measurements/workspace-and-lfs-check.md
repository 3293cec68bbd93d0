# An independent check of the fixes of workspaces, LFS and imports

A model-run tester who wrote none of those fixes ran real nodes, git 2.39 and 2.56 and git-lfs 3.3. Each case ran once, on a busy machine.

| Cases | Against | Result |
|---|---|---|
| 26 saves with LFS settings, filters and attributes | Both releases' clients | [Four regressions](../bugs/workspace-restore-left-lfs-pointers.md) |
| 21 histories with a moving `main`: restore, pull, fork at the workspace, patch, fetch of the solution | This server; that of 0.5 with git 2.56; saves of 0.5 | No exposure and no lost file. Patches equal git's, except two of 0.5's saves. [A fork failed after an amend](../bugs/workspace-fork-after-amend.md) |
| Landings beside shallow restores, and an amend in a repository that is no fork | Both servers | The landings held. [The amend gave an empty diff](../bugs/workspace-fork-after-amend.md) |
| Saves of LFS files through the proxy beside prunes, then a fork and a purge of its parent | This release, and two nodes of it with one of 0.5 | [One save stored blobs](../bugs/workspace-save-beside-prune.md) |
| Imports and refreshes: URL, cache, SHA-256, proxy, quota, corrupt object, `push_refs`, tagged blob | This release, 0.5 and the mixed cluster | Held |
| Four merge strategies above and within the quota, repeated, then a purge of the source and a prune | The same | Held. Requests to a node of 0.5 showed its old bugs |
| Ten merges and refreshes of 60 objects beside prunes or a killed node | This release | Held: a prune rejects the write and leaves the branch, and a repetition succeeds |
| The README's example, and the pages on workspaces and evaluations, on this project's history | This release | Held. Diffs differ from git's only in full ids and hunk headings. The Python client came from its source, not from pip |

Seen in both releases and not changed:

- `repo fork --workspace` is refused if the clone has `main/x` in place of `main`, because the fork needs its default branch.
- A file with another filter than LFS is restored with the attributes of the new clone, so a rule in only one `.git/info/attributes` changes it.
- A restore fails if a required filter has no smudge command, as `git checkout` does.

Not tried: TLS, macOS, git-crypt itself, and very large objects.

## Rewritten tests

| Test | Finding |
|---|---|
| `TestRestore_removesOnlyTheLocksOfAKilledRestore` | It had lost the case of another process's index lock after a kill. Added |
| `TestSave_scansAgainIfGitCrashesOnAChangingFile` | As strict, by reading: it still crashes twice and leaves the lock |
| `TestHost_collectionYieldsToAConcurrentUseOfAnLFSObject`, `collection_model_test.go` | Both fail if a collection ignores protections. Neither failed if a protection never ended, since only prunes had checked that. The first now does |
| `TestLFS_collectionKeepsObjectsThatAreReferencedOrProtected` | By reading, it checks the same protection through an ordinary collection, and has the same gap |
