# The copy of a landing without a ref event undid a rewind

- **Found by** an independent model-run test of resent landings.
- **Symptom:** A landing leaves its branch unchanged, because the branch has the commit or because of a conflict. The owner restarts or changes, the branch is rewound, and a proxy resends the POST. The copy landed.
- **Cause:** Only the owner's memory had the original. It has no event, and its [row](resent-push-after-restart.md) was written only with an effect.
- **Fix:** From cluster version 4, the owner commits that row before it answers. An accepted landing gets one with or without a forwarding header. A rejected one gets it only with the header,
  as only then does a running owner refuse the copy of a rejected push. If the row cannot be committed, the call fails as unavailable and the gateway repeats it.
- **Not chosen:** Refusing every landing whose advertisement is unknown, if its branch was ever rewound. That would fail new landings that span a restart.
- **Cost:** A log entry for each "Already landed", a row for a day for it and for each rejected landing behind a proxy, and a catalog read for each landing. Not measured.
  If a failover loses the answer to such a rejection, the client gets an unknown outcome instead of the conflict.
- **Tests:** `TestPush_copyOfALandingWithoutAnEventKeepsARewind`, `TestPush_landingWithoutAnEventIsRecognizedByTheNextOwner` and `TestPush_landingWithoutAnEventIsNotAnsweredWithoutItsRow`.
  With real git, a resending proxy and a restart of all three nodes, 6 of 6 variants undid the rewind before the fix and none after it. A deliberate repetition landed in all.
