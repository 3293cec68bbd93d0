# The drain of a node that could not store extents did not end

- **Found by** an independent model-run test of the [handover after a failure of `blobs/`](unwritable-extent-directory.md). Release 5c1499f has it too.
- **Symptom:** With immutable directories on one of four nodes, its drain left 5 replicas until the node was stopped.
- **Cause:** The promotion of a replacement required every extent on the departing voter too, unless that was down.
- **Fix:** If no departing voter is down, a promotion omits a draining one. The other three must still be copies. The same drain then ended.
- **Test:** `TestService_ListRequiredCopies_omitsADrainingVoterUnlessAnotherHasFailed`.
