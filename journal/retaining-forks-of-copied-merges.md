# A prune does not name a fork whose merge copied the objects

- **Found by** an independent model-run random test of forks and prunes.
- **Symptom:** A fork merged a commit of its parent and was forked. After the parent's prune, the commit stayed readable there, and `retaining_forks` was 0.
- **Cause:** A small merge sends a pack, like a push, and `retaining_forks` counts only pins.
- **Open:** Nothing records such a copy. A pin for each merge would keep the parent's version on disk for the life of the fork, and a record without a pin needs a new catalog table. Neither was built.
- **Test:** `TestPrune_knownIssueOmitsTheForksOfACopiedMerge`.
