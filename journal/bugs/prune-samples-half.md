# A namespace token's prune sampled only 128 of its own objects

Superseded by [the object search](../design/object-search.md).

- **Found by** an independent model-run test of the [fix for displaced ids](retaining-forks-of-copied-merges.md).
- **Symptom:** After an earlier large prune, a namespace token pruned 200 files, of which 20 forks each had one. With an idle fork in another namespace, only 13 were named, and the count reached 0 while 7 served a file. That was a regression.
- **Cause:** Every fork that the token may not search completely reserved half of the sample for earlier ids, even one that was never written and so has no copies.
- **Fix:** A fork that the search skips as unwritten reserves nothing. All 20 are named.
- **Open:** A written fork in another namespace still halves the sample, and so does a fork that was created with `ref`, which counts as written. Its earlier ids would otherwise be lost, and asking it would reveal its content. A prune with the admin token is not affected.
- **Test:** `TestPrune_samplesItsOwnObjectsDespiteAnUnwrittenForkInAnotherNamespace`, which has the expected failure.
