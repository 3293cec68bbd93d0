# A finished recovery was reported as still running

- **Found by** an independent model-run test of the operator's tools.
- **Symptom:** Three of six nodes were lost during a drain. `force-recover` answered 504 after 10 s for a shard that had recovered after 2 s.
- **Cause:** The command asked only the nodes that held the shard when it began. The placement leader added a voter meanwhile, so those nodes were no quorum.
- **Fix:** If the holders have changed, it also asks the current ones. `recreate-shard` uses the same function.
- **Test:** `TestService_WaitForRecovery_countsVotersThatJoinedMeanwhile`.
