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
