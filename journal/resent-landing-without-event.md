# The copy of a landing without a ref event undoes a rewind

- **Found by** an independent model-run test of resent landings.
- **Symptom:** A landing leaves its branch unchanged, because the branch has the commit or because of a conflict. The branch is rewound, and a proxy resends the POST. The copy lands.
- **Cause:** `findLanding` requires an event of the original. Before source hashes, any earlier update of the branch by the token counted as one.
- **Partial fix:** If the token's record has the accepted original, a later rewind suffices. A push without an unused advertisement again matches every update by its token.
- **Cost:** A new landing can get an unknown outcome if the owner loses its advertisement and the branch is rewound during the push.
- **Open:** The copy still lands after a restart if it has `X-Forwarded-For`, or if the record is lost and another token had pushed the commit. Only the latter has an expected failure. Without that header, the copy of a landing that was rejected for a conflict also lands.
- **Test:** `TestPush_copyOfALandingWithoutAnEventKeepsARewind`.
