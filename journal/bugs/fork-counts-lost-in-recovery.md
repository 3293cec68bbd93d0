# A forced recovery dropped forks from the count of `max_forks`

- **Found by** the model-run fix of [the other rows that a recovery lost](rows-lost-in-recovery.md).
- **Symptom:** A token with a `max_forks` of 1 had a live fork in an intact shard. After `force-recover` of the token's shard, it forked again.
- **Cause:** The count is in the token's shard, and a live fork's record no longer had its charge.
- **Invariant:** No new fork is counted in a recovered shard before every fork with a record has been counted again.
- **Fix:** From cluster version 6, the record keeps the charge, and `ClaimPins` sends it again. It has a field of its own, because maintenance refunds the `ForkCharge` of a deleted record.
- **Cost:** About 50 bytes in the record of a fork by a limited token. Such a token of a recovered shard gets 503 for a fork until every shard has a leader, as for a revocation.
- **Not rebuilt:** A fork that was also purged before the recovery has no record, and uses no quota. One from before cluster version 6 has no charge.
- **Test:** `TestForceRecover_keepsForkCountsButKnownIssueDropsRevocations`.
