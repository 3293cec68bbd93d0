# The copy of a landing without a ref event undoes a rewind

- **Found by** an independent model-run test of resent landings.
- **Symptom:** A landing leaves its branch unchanged, because the branch has the commit or because of a conflict. The branch is rewound, and a proxy resends the POST. The copy lands.
- **Cause:** `findLanding` requires an event of the original.
- **Partial fix:** If the owner's record of the token has the original, a later rewind suffices for an unknown outcome.
- **Open:** The copy can still land once a restart or failover has lost that record. One case of the test is an expected failure.
- **Test:** `TestPush_copyOfALandingWithoutAnEventKeepsARewind`.
