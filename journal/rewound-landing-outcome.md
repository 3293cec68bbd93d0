# A new landing got an unknown outcome if its branch was rewound during the push

- **Found by** an independent model-run test of client histories.
- **Cause:** Events did not name the source of a landing. Without its in-memory record, the owner took any update of the branch by the token for a possible original.
- **Fix:** From cluster version 4, an event has a CRC-32 of the source commits of each push. An update with another hash is no original. A collision, or an event without a hash, still gives an unknown outcome.
- **Tests:** `TestPush_newLandingSucceedsIfItsBranchIsRewoundMeanwhile` and `TestPush_storedEventsDistinguishANewLandingFromACopy`. With real git, a restart and a rewind from a `pre-push` hook, the landing failed before and succeeds now.
- **Cost:** An effect grows by 2 bytes for a plain push, and by 6 for a landing.
- **Open:** A repetition of the same commit [cannot be decided](unknown-push-outcomes.md#trusting-an-unused-advertisement).
