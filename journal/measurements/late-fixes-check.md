# An independent check of the last fixes for release 0.6

A model-run tester who wrote none of these fixes read them, and ran real nodes with git 2.39 and 2.56 on a busy machine. Each case ran once unless it says otherwise.

| Fix | Cases | Result |
|---|---|---|
| [Concurrent `recreate-shard`](../bugs/concurrent-recreations-split-cluster.md) | Its script, three times | Held |
| [504 after a ban](../bugs/refusal-after-ban.md), [saves beside a prune](../bugs/workspace-save-beside-prune.md), [record limits](../bugs/record-limit-refused-restores.md) | Only their scripts | Held |
| [Restore by root](../bugs/root-restore-blocks-timer.md) | Its script, and a store without `locks` | The second broke, and is fixed |
| [LFS content in restores](../bugs/workspace-restore-left-lfs-pointers.md) | Nine combinations of settings, attributes and file names, with both versions of git | Three left pointers without a message, and are fixed. With an empty `filter.lfs.process`, the restore fails with an error |
| [Amended rollouts](../bugs/workspace-fork-after-amend.md) | Six depth-1 clones of a parent that is no fork, with git 2.56 | No exposure and no omitted work. An orphan branch and `--reset-author` need `--fork-point`. If other local branches reach older history, the diff starts there and includes the task's commit |
| [Clones through a low disk](../bugs/low-disk-failed-clones.md) | 340 MiB, with the owner killed, then another holder paused, after 280 MiB | Both clones succeeded |

Not tried: a prune during such a clone, and markers in an S3 store.

## The history checker

Its changed rules match the manual, with one exception: it took any collection for a prune when it excused an absent LFS object. With only prunes,
three recorded histories still have no such violation. Both forms report 16 of 17 planted losses. The original reports 20, including 4 false ones of that record.
The rule for a key that is reused on another repository now accepts any answer. So does today's manual, but that of release 0.5 promised 409.

## Open bugs

- **A filter rule of only one clone.** A restore applies the new clone's attributes, so it writes the cleaned form of a file, or smudges a plain one.
  A fix must record each file's filter in the save, and override `.git/info/attributes`, for which git has no option.
- **`main/x` in place of `main`.** A fork needs its parent's default branch, and a request cannot name another.
- **A refused forwarded push through the proxy.** The proxy takes the node's 504 for an interruption, finds that its attempt was not applied, and repeats it.

None of the three is a change of a few lines, so none was tried. They were fixed later: [the filter rule](../bugs/workspace-filter-rule-of-one-clone.md), [`main/x`](../bugs/workspace-branch-beside-default-branch.md) and [the refusal](../bugs/proxy-hid-refusal.md).
