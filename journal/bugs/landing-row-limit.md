# One token could store any number of landing rows

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run review of the [rows for landings without an event](resent-landing-without-event.md). No release has these rows.
- **Symptom:** On three nodes, the token of a repository with a `max_bytes` of 1 MiB sent 150,000 distinct rejected landings in 186 s, and none met a limit. The catalog directory grew to 11 MB, while the repository stayed at 439 bytes.
- **Cause:** Each such landing adds a row to table `L` for a day, and nothing counted these rows.
- **Fix:** As for [idempotency records](idempotency-record-limit.md), the catalog keeps a total for each repository token, and the owner refuses a landing that has no row yet at the same limit. No row is evicted, so copies are still recognized.
  The total is separate, so that idempotency records never stop a `git push`. The same load was refused after 131,086 landings, also after a restart of all nodes. A plain push and the admin token's landing succeeded.
- **Cost:** A row for each token. At the limit, a token cannot land with `git push` or the REST API, nor merge until rows expire. Behind a proxy that refusal is an unknown outcome, because no row keeps another copy from being applied.
- **Tests:** `TestPush_landingRowsOfARepositoryTokenAreLimited` and `TestCatalog_GetLandingUsage_countsEachRetainedRowOfARepositoryToken`.
