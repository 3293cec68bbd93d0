# An independent check of six late commits of release 0.6

A model-run developer who wrote none of them read them, and turned each suspicion into a test that runs real git or real nodes. Each failure was seen before its fix.

| Commit | Tried | Result |
|---|---|---|
| 0dc1346f, [LFS pointers in restores](../bugs/workspace-restore-left-lfs-pointers.md) | Another filter, and another encoding, for the file in the new clone | **Broke** in both: a garbled pointer with exit status 0. Fixed |
| 37072e95, [a store's owner](../bugs/root-restore-blocks-timer.md) | The owner of the files, and not only of the directories | **Broke:** they stayed root's. Fixed |
| fcac8ba8, [the salvage of a final version](../bugs/salvage-of-a-final-version.md) | A purged fork without a ref of its own | **Broke:** the salvage lacked the objects of its fork. Fixed |
| a055ace5, [concurrent pushes through the proxy](../bugs/proxy-concurrent-helper-pushes.md) | 8 agents with one token in a credential helper, each creating and deleting its branch 10 times through a real proxy, with an empty push in between | Held: none of 240 pushes failed. The wider window for a copy is the cost that its journal entry states |
| de3dafd2, exact counts in the restore tests | Reading | Stricter than before: equality replaces a lower bound, and no assertion was removed |
| 82693f47, the count of descendants | Reading | It rightly lets a purged fork count for a while, but accepted any excess meanwhile, even the 20,000 of a failed walk. It now allows only that one fork |
