# One lost response failed an import

- **Found by** an independent model-run test of the command line.
- **Symptom:** An import whose push was applied exited with 1, and a forced refresh was reported as failed after it had overwritten a branch.
- **Cause:** The push bypassed the client's retries.
- **Fix:** `Client.RetryPush` repeats it on the next URL. Git reads the refs again, so it sends nothing if the first attempt was applied.
- **What failed:** An independent model-run test showed that a forced retry overwrote what others had pushed on top of the first attempt. Sending only the same commands again still undid a rollback. So a refresh sends no second push after an unanswered one: it succeeds if the refs match, and otherwise reports an unknown outcome.
- **Tests:** `TestImport_doesNotUndoARollbackThatFollowsItsLostResponse`, `TestImport_doesNotOverwriteAPushThatFollowsItsLostResponse`, `TestImport_survivesLostResponseAndFailsWithoutEffect`.
- **Cost:** None.
