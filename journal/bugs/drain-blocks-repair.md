# A drained node received no repair, even as the only destination

- **Found by** an independent model-run test of the core, in 3 of 3 runs.
- **Symptom:** One of four nodes is drained and still runs, and another dies. Every shard kept two copies.
- **Cause:** `IsEligible` excludes a draining node without exception.
- **Invariant:** A draining node receives only a replica that replaces a lost one, if no other node can, and if the shard would otherwise have fewer than three.
- **Fix:** `findDestination` asks the running draining nodes second. Such a node is not made the preferred leader, shows as `draining` again, and is emptied as soon as another node can take over.
- **Why the operator may still stop it:** The shard then has the two voters that it would have had anyway. `remove` of the running node gets 409 meanwhile, as during any drain.
- **Tests:** `TestPlanMoves_repairsOntoADrainedNodeUntilAnotherCanReplaceIt`, `TestRepair_usesADrainedNodeAsTheLastDestination`.
- **Cost:** Those replicas move twice.
