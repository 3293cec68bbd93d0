# Erasure: an exact search, and a count that errs only upwards

## Problem

`retaining_forks` answered two questions with one number: which forks keep a repository's bytes on disk, and which can
serve a removed object. For the second it asked the forks for a sample of 256 removed ids, and found the forks through pins.
Ten forks each had one file of a prune of 2,000 files, and the count was 2. After a restore that had lost a link, it was 0.
Each earlier fix had added a special case to the sample or to the restore.

## Invariants

- **Search.** A repository stores exactly the objects of its own layer and of the layers in its lineage. A name of the page
  is in `holders` if a live or restorable repository with that name has an id, and in `unsearched` if a lookup failed.
- **Count.** Every possible descendant counts, unless its record proves that it has only a clean version of the repository.

Compaction, collection and flattening replace layers. The search names exact versions, so one that is gone is an error and
makes the name unsearched. Merges and pushes copy objects into the fork's own layer. A restore gives layers new ids, which
the search does not depend on. A failover repeats the call, which changes nothing.
