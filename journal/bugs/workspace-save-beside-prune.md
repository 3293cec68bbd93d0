# A prune made a save upload every LFS file as a blob

Found by an independent model-run check that saved a workspace while a loop pruned its repository: 1 of 6 saves.

**Invariant:** a save stores the content of LFS files only if `origin` cannot get their objects.

A prune now removes an object between its upload and its push, and the push is rejected. The save took that for a failed upload. It stored every LFS
file of the working tree as a blob, inherited ones too, which stays in the workspace's history and counts against the quota, and reported an
omission that had not happened. Now it uploads and pushes up to three times before it does so.

Cost: two more attempts in each save if git-lfs uploads to another server while `origin` requires the objects.

Test: `TestSave_uploadsAnLFSObjectAgainAfterAPrune`.
