# A drained node receives no repair, even as the only destination

- **Found by** an independent model-run test of the core, in 3 of 3 runs.
- **Symptom:** One of four nodes is drained and still runs, and another dies. Every shard keeps two copies.
- **Cause:** `IsEligible` excludes a draining node without exception.
- **Open.** Using it as the last destination needs care, because `drain` has told the operator that the node can be stopped. It was not tried.
- **Test:** `TestPlanMoves_knownIssueRepairsNothingOntoADrainedNode`, an expected failure.
