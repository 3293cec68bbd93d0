# The limit of a namespace's records refused keyed deletions of refs

- **Found** as a remainder of the [record limits](../design/record-limits.md), and listed as a known issue without a test.
- **Symptom:** At the limit, `DELETE .../refs/REF` of a namespace token got 413 or 429 if it had an `Idempotency-Key`, which the clients always send. With less than 1 GiB free the limit is 16 MiB, so that refused the step before a prune.
- **Cause:** The owner checked the record of every keyed push against the namespace's account, whether the push added data or freed it.
- **Invariant:** No other kind of request uses the allowance of one that frees data, and every allowance is bounded.
- **Fix:** A push of a namespace token that only deletes refs, and that the limit would refuse, is charged to a separate account of 16 MiB for each namespace and node. The stored forms are unchanged.
- **Rejected:** An exemption, because a loop of `git push` and keyed deletions would then add records without end. An allowance for each shard, because 8,192 of them exceed a disk.
- **Test:** `TestRefDeletions_haveABoundedAllowanceInANamespaceAtItsLimit`. On three real nodes at the limit, a keyed `PUT` got 429, and keyed deletions and a repetition got 204.
- **Cost:** A namespace can take another 16 MiB of each node, or twice that as with the limit itself. Beyond the allowance, only `git push --delete` and the admin token delete refs.
