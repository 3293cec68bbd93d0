# Two nodes that return after a forced recovery

The documents admitted that they form a second majority. A scripted Raft test showed more: they learned the survivor's term from a
rejection, and elected a leader above it with the dropped log. The script then never became idle.

A replica that receives a later recovery epoch now restarts the stale-disk rule and awaits the sender's report. It so learns
the new voters, stops campaigning, and copies the recovered history.

The first fix exempted every message of a voter, because a forced removal begins epochs among voters. An independent model-run test then paused
two nodes, which never demoted the survivor, and lost 19 of 24 pushes that followed the recovery. Now only the first election of an epoch is exempt:
vote requests, and messages to a replica that has entered an epoch and has no entry of it yet.

Cost: one round of reports in such a replica. Remaining: while the two cannot reach the survivor, they serve the dropped history,
and what they acknowledge is lost. Nothing that they can observe differs from the loss of the survivor.
Two that had demoted the survivor and restart between learning its term and copying its history await its report for about a second. If it is silent for longer, they can still outvote it.

Test: `TestForceRecover_returningMajorityDoesNotReplaceTheRecoveredHistory`.
