# `retaining_forks` omitted descendants with a copy

Superseded by [the object search](../design/object-search.md).

Independent model-run tests of forks and of backups found it: the count was 0 while a fork served the pruned secret.

The count follows pins. A descendant that had flattened a layer released the deleted chain above it, and with it the only pin on the live ancestor. A restored
fork pinned its parent at version 0. Reading the code showed a third case: a version from before a flattening inherits the garbage that is later removed from the copy.

A fork now takes over the chain's pins on undeleted repositories, and a restored one pins its parent's current version. A record without a version was
rejected, because every later collection would have named the fork. Cost: that version stays on disk while the descendant exists.
The tests are `TestGC_countsADescendantThatHasCopiedTheRemovedObjects`, `TestRestore_countsARestoredForkAndFreesItsCopyOfTheParent`
and `TestHost_Compact_countsAVersionThatInheritsTheCopiedGarbage`.
