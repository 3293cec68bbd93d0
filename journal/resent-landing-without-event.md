# The copy of a landing without a ref event undoes a rewind

- **Found by** an independent model-run test of resent landings.
- **Symptom:** A landing leaves its branch unchanged, because the branch has the commit or because of a conflict. The branch is rewound, and a proxy resends the POST. The copy lands.
- **Cause:** `findLanding` requires an event of the original.
- **Test:** `TestPush_copyOfALandingWithoutAnEventKeepsARewind`.
