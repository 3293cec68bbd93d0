# The replay of an idempotency key ignored the repository id

- **Found by** a model-run review of the [header `X-Gitfleet-Repository-Id`](import-overwrote-replacement.md), which no release has.
- **Symptom:** A deletion with a used key and the id of the name's next repository got 204 instead of 409, and deleted nothing. Other writes returned the first repository's response likewise.
- **Cause:** The record of a key did not have the id.
- **Fix:** From cluster version 4 it does, and a request with another id gets 409. A request or record without an id matches any.
- **Not chosen:** Adding the id to the fingerprint. A gateway of 5c1499f would compute another one, so the retry of an applied write could get 409 during an upgrade.
- **Cost:** 20 bytes in the record and log entry of a request with both headers.
- **Tests:** `TestIdempotencyKeyWithAnotherRepositoryIDIsAConflict`, and `writeExpectedID` in `test/upgrade`.
