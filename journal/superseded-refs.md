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

It now loads one at a time. Above 32 MiB of entries, in a lineage that waits for a flattening anyway, it merges them into one list of the visible refs and caches nothing.
The flattening then copies the differences from the kept layers. The first attempt still ran out of memory, because the call's pins kept the evicted layers reachable.

A fork of seven generations that 5c1499f could not read was listed in 2.2 s without an OOM kill. Its first push got 503 after 12 s, and succeeded 8 s later.
Cost: every call of its actor loads the layers again until that flattening.
The tests are `TestHost_loadInheritance_loadsOneLayerAtATimeInAnExclusiveWorker` and `TestHost_loadInheritance_omitsSupersededRefsOfALargeLineage`.
