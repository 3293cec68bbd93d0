# A refresh with settings failed in one failover

- **Found by** an independent model-run test of the clients.
- **Symptom:** With the first node paused, `repo import --label` onto an existing repository exited with 1 and "may or may not have been applied". Nothing had changed.
- **Cause:** The refresh checks its permission with an empty update, and expects 400. After an unanswered attempt, the client reports any rejection as an unknown outcome.
- **Fix:** An empty update is never applied, so the check uses the last attempt's error. No other command sends a write in order to have it rejected.
- **Test:** `TestImportRefreshChangesSettingsAfterAnUnansweredCheck`. The finder's script passes too, but an earlier read now already leaves its paused node. No cost.
