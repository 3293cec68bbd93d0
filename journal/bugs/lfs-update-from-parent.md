# An update from the parent lost LFS objects of a fork

- **Found by** an independent test of Git LFS, from reading `replacesRestriction`. No release has the bug.
- **Symptom:** A restricted fork merged from its parent, got 201, and then answered 404 for an LFS object of its own history. The parent had dropped the
  commit, collected it, and received it again without the object, which `require_lfs_objects=false` permits.
- **Cause:** The parent's new layers replace the restricted ones. The actor checked that they have the old root's history, tags and delta bases. A Git
  object has all that it links to, but a pointer need not, so the history proves nothing about LFS objects. The model of collections did not produce this sequence.
- **Fix:** The new layers must store each visible LFS object of the old ones. Otherwise the merge copies. The check skips the packs that both have, and
  loads the reachable set only if an object is gone.
- **Test:** `TestHost_Prepare_refusesLayersOfTheParentThatLackAVisibleLFSObject`.

## The setting depended on the size of the merge

A fork from before its parent's first upload got `require_lfs_objects` from a merge that copied objects, but not from one above 64 KiB, which shares layers.
It then acknowledged pushes of pointers without objects. Sharing now counts as an upload if it adds pointers and none is dangling, so it refuses no further merge.
The test is `TestHost_Prepare_updateFromTheParentCountsAsTheFirstLFSUpload`.

## What passed

Random histories of pushes, landings, forks of all three kinds, chains that flatten, purges, merges, prunes and restores ran on a cluster, partly while nodes were
killed and paused. After each step, the readable objects were compared with a model. None was lost or revealed.
