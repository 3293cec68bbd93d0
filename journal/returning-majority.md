# Two nodes that return after a forced recovery

The documents admitted that they form a second majority. A scripted Raft test showed more: if they had demoted the survivor, they
learned its term from a rejection and elected a leader above it, with the dropped log. The script then never became idle.

A replica that receives a later recovery epoch from a non-voter now restarts the stale-disk rule and awaits that node's report. It so learns
the new voters, stops campaigning, and copies the recovered history. Messages of voters are exempt, because a forced removal begins epochs among them.

Cost: one round of reports in such a replica. Remaining: while the two cannot reach the survivor, they serve the dropped history,
and what they acknowledge is lost. Nothing that they can observe differs from the loss of the survivor.

Test: `TestForceRecover_returningMajorityDoesNotReplaceTheRecoveredHistory`. It was not reproduced with real processes.
