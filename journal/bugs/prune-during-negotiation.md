# A prune between two rounds of a protocol v0 fetch failed it

- **Found by** an independent model-run test with concurrent clients.
- **Symptom:** `git fetch` failed with `expected ACK/NAK, got '?PACK'`. It changed no ref, and a second fetch succeeded.
- **Cause:** One round acknowledges commits, and a prune removes them all. The last round has no common commit, so it answered `NAK` and a complete pack, as the protocol requires. After an acknowledgment, git accepts only `ACK`. Protocol v2, git's default, has no such state.
- **Fix:** That round acknowledges the zero id, which names no commit. Git ignores the id of a final `ACK`, with or without an earlier one. The pack is unchanged.
- **Cost:** Rounds are stateless, so a fetch that never had a common commit gets that line too, which departs from the protocol. So only git itself gets it, and only from a repository in which a collection has removed objects. Other clients still get `NAK`, and were not tested in this race.
- **Tests:** `TestFetchSurvivesPruneOfAcknowledgedCommits`, run with git 2.39.5 and 2.51, and `TestReplaceFinalNAK_changesOnlyTheLastRoundWithHaves`.
