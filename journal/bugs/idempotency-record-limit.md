# One token could store any number of idempotency records

- **Found by** independent model-run tests of the REST API and of resource limits.
- **Symptom:** A repository token sent keyed ref updates without effect. Each grew the catalog for 24 hours, outside `max_bytes`.
- **Cause:** A record named neither a token nor a repository, so nothing counted it.
- **Fix:** From cluster version 4 the record of a repository token names the token, and the catalog keeps each token's total. At the limit the owner refuses a new key before it changes anything. No record is evicted, so every promised replay stays.
- **The limit** is `max_bytes`, clamped to between 16 MiB and 1 GiB. The minimum lets a repository with a small quota still move and delete refs through the Go client, which always sends a key. The maximum protects the catalog under the default of 100 GiB. A limit for a repository or shard would let one agent stop the others. Namespace tokens have none, because they can create any number of repositories.
- **Tests:** `TestIdempotencyRecords_ofARepositoryTokenAreLimited` and `TestGetIdempotencyUsage_equalsTheSizeOfTheRetainedRecords`. They replace an expected failure that required a refusal at 4 KiB.
- **Cost:** 20 bytes for each such record, and a row for each token. Records from before the upgrade are not counted.
