# The copy of a landing without a forwarding header landed again after a restart

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** a test that was written for an [attempt on unknown outcomes](unknown-push-outcomes.md#trusting-an-unused-advertisement), and repeated with real git and a proxy.
- **Sequence:** In a repository that has had a rewind, a landing is applied, and the owner restarts after a checkpoint. The token begins another push, another token rewinds the branch, and a proxy that adds no forwarding header resends the landing.
- **Cause:** The search for an original began at the newest advertisement, which was that of the other push. Only a [forwarded landing has a row](resent-push-after-restart.md) that outlasts the restart.
- **Fix:** Without such a row, the search covers the token's updates of the branch in the cached history from before its record began.
- **Test:** `TestPush_unmarkedCopyOfALandingIsNotAppliedAfterARestartAndARewind`.
- **Cost:** A new landing of such a token got an unknown outcome if its branch was rewound during the push, until [events named their sources](rewound-landing-outcome.md).
