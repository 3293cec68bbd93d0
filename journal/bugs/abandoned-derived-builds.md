# Abandoned archives were still built, long after their token was revoked

- **Found by** an independent model-run test of limits.
- **Symptom:** Clients requested archives of a 400 MB tree for 25 s and disconnected after 300 ms. Half a minute later up to 87 builds still waited, and another namespace's small archives took 2.5 s instead of 0.2 s.
- **Cause:** Requests share a derived result in the worker, on its node and on the builder. Each of the three detached the work from its caller, and none counted the callers. Shallow clones and reachable sets took the same path.
- **Invariant:** A build ends 3 s after the last request that waits for it.
- **Fix:** All three use `wait.Flights`. The 3 s let a retry, or a call that moves to an exclusive worker, find its build.
- **Tests:** `TestFlights_cancelOnlyAfterTheGracePeriodOfTheLastCaller`, `TestLocateDerived_cancelsTheBuildOfAnAbandonedRequest`.
- **Cost:** A client whose timeout is shorter than a build, and that retries more than 3 s later, starts that build again. Cancelling a running build restarts its worker.
