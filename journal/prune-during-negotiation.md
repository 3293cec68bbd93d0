# A prune between two rounds of a protocol v0 fetch fails it (open)

- **Found by** an independent model-run test with concurrent clients.
- **Symptom:** `git fetch` fails with `expected ACK/NAK, got '?PACK'`. It changes no ref, and a second fetch succeeds.
- **Cause:** One round acknowledges commits, and a prune removes them all. The last round has no common commit, so it answers `NAK` and a complete pack, as the protocol requires. After an acknowledgment, git accepts only `ACK`. Protocol v2, git's default, has no such state.
- **Rejected fix:** Rounds are stateless, so the server cannot tell this request from one that never had a common commit. It would have to acknowledge a commit that it lacks in both, which is a wrong answer to every client with unrelated history.
- **Test:** `TestFetchSurvivesPruneOfAcknowledgedCommits` passes for v2 and is expected to fail for v0.
