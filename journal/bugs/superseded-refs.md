# A chain of forks outgrew a worker with superseded refs

An independent model-run stress test found it: each generation moved 100,000 refs, and the eighth fork could never be read. A worker holds the refs of every
ancestor, and only the number of ancestors started a flattening.

A write now waits for a flattening if the layers after the first have over 16 MiB of refs. A background flattening would lose the race with the next fork.
The first attempt copied all refs in one effect, and never finished when each generation also deleted 100,000. An effect now copies 20,000, and the last one changes the lineage.
Chains of ten generations with single pushes of 100,000 updates, and of six with deletions, stayed usable, with 4 and 5 OOM kills that were retried.
The test is `TestHost_Prepare_waitsForTheFlatteningOfSupersededRefs`.

## Chains that an earlier release wrote

A fork that was already too large stayed unreadable, since its flattening loads the same layers. An independent model-run test of upgrades also found that a readable
one, of five such generations, got 413 after a restart until its ancestors had been read. An exclusive worker loaded all layers at once, each with three copies.

It now loads one at a time. Above 32 MiB of entries, if the last ancestor itself needs a flattening, it merges them into one list of the visible refs.
The flattening then copies the differences from the kept layers. The first attempt still ran out of memory, because the call's pins kept the evicted layers reachable.

A fork of seven generations that 5c1499f could not read was listed in 2.2 s without an OOM kill. Its first push got 503 after 12 s, and succeeded 8 s later.
The tests are `TestHost_loadInheritance_loadsOneLayerAtATimeInAnExclusiveWorker` and `TestHost_loadInheritance_omitsSupersededRefsOfALargeLineage`.

## Every read loaded the layers again

An independent model-run review of that fix found that this release also writes lineages above 32 MiB. The merge cached nothing, and only a write starts
a flattening, so each read of an unwritten fork took 504 ms. Such layers now stay shared, and a merged result stays resident. The read takes 1.6 ms, and 2 ms
instead of 870 ms in the chain of seven generations.
Cost: a merge evicts everything else from its exclusive worker, so calls that alternate there between two merged lineages load them again.
The tests are `TestHost_loadInheritance_sharesLayersUnlessTheParentHasExcessRefs` and `TestHost_loadInheritance_keepsMergedRefsResident`.
