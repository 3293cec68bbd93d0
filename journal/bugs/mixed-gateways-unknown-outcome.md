# Open: a rejected push gets an unknown outcome while releases are mixed

Superseded by [the upgrade policy](../design/upgrade-policy.md): no node of 5c1499f runs beside this release.

- **Found by** an independent model-run test of upgrades, behind a TCP load balancer.
- **Symptom:** The advertisement came from an upgraded node, and the POST reached a node of 5c1499f. The loser of a race got `an earlier copy may have been applied` instead of a rejection, in 5 of 5 pushes. Nothing is lost, and it ends with the upgrade.
- **Cause:** An upgraded gateway offers the marker and closes the connection. A gateway of 5c1499f takes a marked POST that starts a connection for git's own resend.
- **Test:** `TestUpgrade_knownIssueStalePushAcrossReleasesGetsAnUnknownOutcome` is the expected failure.

Three changes were rejected from the code, and none was built:

- **Omit the marker below cluster version 4.** The marker proves that no rewind preceded the advertisement. Without it, the copy from a proxy that adds no forwarding header could be applied again, which is worse than an unknown outcome.
- **Keep the connection open below cluster version 4.** Git could then resend the push, and an upgraded gateway would report the failure of the copy as definite.
- **Use another marker.** The marker is the `agent` capability, whose value git does not echo.
