# A prune did not name a fork whose merge copied the objects

Superseded by [the object search](../design/object-search.md).

- **Found by** an independent model-run random test of forks and prunes.
- **Symptom:** A fork merged a commit of its parent and was forked. After the parent's prune, the commit stayed readable there, and `retaining_forks` was 0.
- **Cause:** A small merge sends a pack, like a push, and `retaining_forks` counted only pins.
- **Fix:** From cluster version 4, a repository records up to 256 removed ids, and backups keep them. The request asks the actor of each descendant that no pin has counted for those that the repository still lacks. A pin for each merge would have missed pushes and merges from siblings.
- **Cost:** Up to 256 ids in a record. With 10,000 written forks on three nodes that shared four cores, the request took 0.1 to 0.2 s, and 0.5 s after a restart of all nodes.
- **Test:** `TestPrune_namesTheForksOfACopiedMerge`.
- **Regression:** An independent model-run test found that the count confirmed a guessed file of a fork in another namespace. Only the admin token asks those now (`TestPrune_revealsNoContentOfAnotherNamespace`).
- **Hidden copies:** A restricted fork that kept a hidden copy on disk was not counted, because its actor reported only visible objects. For the admin token it now reports stored ones, except those that the pruned repository itself
  stores hidden, which every later fork inherits. For another token the count would confirm a guessed hidden object. The test is `TestPrune_namesAHiddenCopyOnlyToTheAdminToken`.
- **Displaced ids:** A later prune of 256 objects displaced the ids by which a fork had been named. A prune now first asks the forks, and keeps one id of each in its own sample
  (`TestPrune_namesTheCopyOfAnEarlierPruneAfterALargeOne`). So the request asks the forks twice, and waits up to 30 s more for one that does not answer.
- **Forks without an answer:** An independent model-run test showed that a large prune still displaced the ids of a fork whose shard was down, or that a namespace token may not search. Such a prune now fills half of the sample with earlier ids,
  which alternate with its own, so that the first ids of a prune outlast several later ones (`TestPrune_keepsTheSampleOfAForkThatANamespaceTokenCannotSearch`). It then samples only 128 of its own objects. Asking every fork for any token would reveal their content through the ids that stay.
- **Open:** The sample can omit a fork's copies, because a squash or a push shares only some blobs. Keeping every id needs storage that grows with each collection, and counting every written fork once the sample is full would never let the count reach 0. Neither was built. The test is `TestPrune_knownIssueOmitsACopyOfObjectsOutsideTheSample`.
  For the same reason the sample cannot clear a fork that a pin has counted, so the known overcounts remain.
