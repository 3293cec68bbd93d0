# The deletion of a namespace took another one's job for its own

- **Found by** an independent model-run test, before any release had deletion jobs.
- **Symptom:** The admin token deleted two namespaces of 1,050 repositories with one `Idempotency-Key`. The second request returned `deleted_count: 1050` and
  `has_more: false`, and deleted nothing. By the code, the same held for one namespace in the hour between the expiry of the key and that of the job.
- **Cause:** The key of the request named the job's row in every shard. But only the shard that stores a request's record compares its fingerprint, and that
  shard depends on the namespace. The other shards found a complete job, and reported its counts.
- **Fix:** The recorded plan has a random key for its job. Copies of a request share the plan, and so the job. Adding the namespace to the key would have left the second case.
- **Test:** `TestDeleteNamespace_runsItsOwnJobWithTheKeyOfAnotherNamespace`.
