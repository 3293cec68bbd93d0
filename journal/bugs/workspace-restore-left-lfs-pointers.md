# A restore left LFS pointers in place of saved files

Found by an independent model-run check of the rewritten workspaces. It was a regression of format 2, and never released.

**Invariant:** a file that had the content of an LFS object in the clone that saved has it after a restore, or the restore says otherwise.

Format 2 stores pointers, and the restore checked them out with the new clone's attributes and settings. Each of these left an agent's new file
as a pointer, with exit status 0 and no message: `GIT_LFS_SKIP_SMUDGE`, `git lfs install --skip-smudge`, `lfs.fetchexclude` in a committed
`.lfsconfig`, and `filter=lfs` only in the `.git/info/attributes` of the clone that saved. Release 0.5 stored the content, and passed all four.

The save now records each such file as `lfs-content`. The restore supplies the attribute and overrides those settings for exactly these files, and
fails if a download does. A clone that had only pointers still causes no download. The record joins version 2, which no release has written.

A second independent check found three more cases: `-filter` in the new clone's `.git/info/attributes`, `-filter` in a `.gitattributes` that only the
saving clone overrode, and `filter-process -s`. A list of settings cannot be complete, so the restore now checks each such file, and runs
`git lfs smudge` on one that is still a pointer.

A [third check](../measurements/unchecked-commits-check.md) gave the file another filter or a `working-tree-encoding` in the new clone. The checkout then garbled the pointer, so it was no longer recognized. Such a file now skips the checkout.

Cost: the details have one more record for each LFS file, and a restore makes one more `lstat` for it, or starts a process if it is still a pointer.

Tests: `TestRestore_writesLFSContentWithAnySettingsOfTheClone`, `TestRestore_failsIfAnLFSObjectIsUnavailable`.

## What remains

A save's patch lacks an unstaged file that is a pointer which git-lfs did not write, as in a source archive. Such a file is only in the details, and a restore writes it.
`TestKnownIssue_patchLacksAnUnstagedLFSPointer` shows it, and the save now names the file.

No fix keeps the other promises if the object exists nowhere. The patch is the difference of two trees, so it has the file only if origin stores that pointer under the workspace's ref. Then:

- With `require_lfs_objects`, origin must reject the save.
- Without it, the pointer stays in the workspace's history. In a restricted fork, `repo fork --workspace` then gets 400 for good, because the pointer could name a hidden object
  (`TestKnownIssue_restrictedForkOfARestrictedForkWithAnExternalLFSPointer`). So trying the blob first would let an unpacked archive end the branching of a rollout.

A pointer whose object origin has could be included, after one more `git lfs push` as a probe. That was not built: a success does not prove it if `lfs.url` names another server, and origin would then reject the whole save.
