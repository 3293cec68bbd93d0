# A slow node kept its clients, and leaderships followed short stalls

- **Found by** the [runs at full size](../measurements/full-size-main-job.md), and `bench slow-node`.
- **Symptom:** The slowest requests went through slow gateways, and waited for seconds or were refused. A tenth of the nodes had given up all their leaderships.
- **Cause:** A node became unready only after it had given up every leadership and begun to refuse, and never told proxies. Unrelated stalls doubled the time for which it stayed without leaderships.
  Each worker of nginx counted only its own connections.
- **Invariant:** Only a minority is withdrawn, relative to its peers and for a bounded time. A withdrawn node still serves every request that reaches it.
- **Fix:** A node [withdraws first](../design/withdrawal.md), within about half a second, and proxies follow that. The design has the numbers and the wrong guesses.
- **Cost:** Twice the probes under load. `/readyz` can fail on a node that refuses nothing. Leaderships leave an overloaded node 1.2 s later.
- **Tests:** `TestPolicy_withdrawsANodeWithinOneStepAndUntilItRecovers`, `TestPolicy_movesClientsButNoLeadershipsDuringShortStalls`,
  `TestPolicy_withdrawsTheMostDegradedNodesAndKeepsTheirLeaderships`, `TestPolicy_keepsSuccessorsWhileSlownessMovesBetweenNodes`, `TestPool_avoidsAWithdrawnOwnerWhileAnotherNodeCanServe`.
