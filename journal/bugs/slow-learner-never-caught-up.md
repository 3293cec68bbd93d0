# A drain onto a node with very slow syncs stalls under steady writes

What this entry leaves open has since been [fixed](../design/failing-disks.md), and its probes and their tests are replaced.

- **Found by** an independent model-run test of the [wait for running copies](slow-replica-never-votes.md). 5c1499f does the same.
- **Symptom:** With 25 small pushes a second, a drain had not ended after 60 s in 5 of 8 runs if the receiving node synced in 550 ms, and after 80 s in 6 of 6 at 600 to 850 ms. At 480 ms all four ended.
  No push failed, and each stalled drain ended within 3 s of the last push.
- **Cause:** A learner is promoted once it has stored what was committed at the second last heartbeat. One whose sync takes longer rarely has.
- **No fix was built.** The same condition decides which voter may be demoted or removed, and which may become leader. A promotion would need a looser one of its own, and so would the removal that follows it.
- **Test:** `TestGetStatus_listsALearnerWithSlowSyncsAsCaughtUpUnderSteadyWrites` is expected to fail.
