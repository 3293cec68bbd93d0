# A conflicting landing got 504 in a rolling restart

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run review of [an earlier fix](resent-landing-without-event.md), which caused it.
- **Symptom:** Behind haproxy, 7 of 38,334 conflicting landings got an unknown outcome in 23 restarts.
- **Cause:** The row of the rejection committed, but the old owner could not know that. The gateway repeated the call, and the new owner took it for a proxy's copy.
- **Fix:** The entry of the row also stores the response under the call's attempt. The gateway resolves the attempt as for any write: it gets the conflict, or the
  attempt is aborted and has no row. The recognition of copies is unchanged. Now 0 of 39,155 fail in 24 restarts.
- **Cost:** The entry contains the response. If the attempt cannot be resolved, the client gets 504 instead of 503.
- **Not covered:** A rejection that the owner returns as an error, such as an exceeded quota, has no response to store, so its call is still repeated. `TestPush_repeatedCallOfALandingAboveTheQuotaIsRefusedByTheNextOwner` is its expected failure.
- **Tests:** `TestPush_conflictWithAnUnknownOutcomeIsResolvedByItsAttempt`. `TestPush_landingWithoutAnEventIsNotAnsweredWithoutItsRow` now expects an unknown outcome for its conflict.
