# A chain of forks outgrew a worker with superseded refs

An independent model-run stress test found it: each generation moved 100,000 refs, and the eighth fork could never be read. A worker holds the refs of every
ancestor, and only the number of ancestors started a flattening.

A write now waits for a flattening if the layers after the first have over 16 MiB of refs. A background flattening would lose the race with the next fork.
The first attempt copied all refs in one effect, and never finished when each generation also deleted 100,000. An effect now copies 20,000, and the last one changes the lineage.
Chains of ten generations with single pushes of 100,000 updates, and of six with deletions, stayed usable, with 4 and 5 OOM kills that were retried.
The test is `TestHost_Prepare_waitsForTheFlatteningOfSupersededRefs`.

Open: a fork that is already too large stays unreadable, since its flattening loads the same layers. All forks in a worker share a loaded layer, so one fork cannot drop
the entries that it supersedes. Layers that are merged for one fork while they load were considered, but not built. `TestHost_loadInheritance_knownIssueHoldsSupersededRefs`
shows the cause with 1,000 refs.

Also open: a fork that 5c1499f could read can become unreadable at any restart, including that of an upgrade. An independent model-run test showed it in 3 of 3 restarts,
with six generations that each moved 100,000 refs. The sixth gets 413 (503 from 5c1499f) until its ancestors have been read, oldest first, so its layers do fit a worker.
The cause, from reading the code, is that `loadMissing` loads the missing layers concurrently, each with `layerCopyCount` copies. Loading them one at a time has not been tried.
The test above covers the retained refs, but not this peak.
