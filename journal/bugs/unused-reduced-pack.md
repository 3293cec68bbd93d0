# A rewind during a cross-repository rebase made a compaction delete a push

An independent model-run test of merges found it: the branch named a missing commit after the next compaction.

The rewind turned the rebase into a fast-forward, so the effect omitted the reduced pack, but the cached store kept it. A compaction
uses one index for the store and the layer, and retired a pack that it had not merged.

The store now drops the unused pack. The test is `TestHost_Prepare_dropsTheReducedPackOfARebaseThatBecomesAFastForward`.
