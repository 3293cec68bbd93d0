# The copy of a landing without a ref event undid a rewind

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of resent landings.
- **Symptom:** A landing leaves its branch unchanged, because the branch has the commit or because of a conflict. The owner restarts or changes, the branch is rewound, and a proxy resends the POST. The copy landed.
  A second such test needed no restart: the copy of a conflicting landing had no forwarding header, or 1,024 pushes of the token had displaced the original.
- **Cause:** Only the owner's memory had the original. It has no event, and its [row](resent-push-after-restart.md) was written only with an effect.
- **Fix:** From cluster version 4, the owner commits that row before it answers. It does so with or without a forwarding header.
  A landing that repeats a rejected one is not applied if its branch was rewound after that rejection and after its own advertisement. If the row cannot be committed, the call fails as unavailable and the gateway repeats it.
- **Not chosen:** Refusing every landing whose advertisement is unknown, if its branch was ever rewound. That would fail new landings that span a restart.
- **Cost:** A log entry and a row for a day for each "Already landed" and each rejected landing, and a catalog read for each landing. Not measured.
  If a failover loses the answer to a rejection behind a proxy, the gateway [resolves its attempt](conflict-in-rolling-restart.md).
- **Tests:** `TestPush_copyOfALandingWithoutAnEventKeepsARewind`, `TestPush_landingWithoutAnEventIsRecognizedByTheNextOwner` and `TestPush_landingWithoutAnEventIsNotAnsweredWithoutItsRow`.
  With real git, a resending proxy and a restart of all three nodes, 6 of 6 variants undid the rewind before the fix, and 0 of 8 after it. A deliberate repetition landed in all.
