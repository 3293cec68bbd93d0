# A recovery did not restore token issuances or the pins of copied objects

- **Found by** an independent model-run test of the operator's procedures, in 4 of 4 runs each.
- **Symptoms:** After `force-recover` had rolled back a parent's shard, revoking the parent's token left the token of its surviving fork valid.
  A prune of a baseline reported `retaining_forks` 0, while a fork served the secret from a copy.
- **Cause:** Both rows are in another shard than the fork. The recovery rebuilt only the pins of the parent and of inherited layers.
- **Invariant:** Every row that a fork's record implies in a recovered shard is sent again from that record.
- **Fix:** `ClaimPins` also claims each of `PinnedAncestors`, at the empty version 0 if the fork has no layer of it, and sends the issuance from `CreatedBy`.
  A revoked token gets no further issuance, so the shard refuses to revoke its repository tokens until the claims are complete.
- **The same mistake elsewhere:** If the parent itself was dropped, no record says what it had copied or which token had created it. Its forks
  now pin the unknown ancestor, so every prune in the family counts them. Their tokens are listed under an unknown issuer, and revoked in
  the last phase. Revoking them during the claims would deadlock two recovered shards.
- **Tests:** `TestForceRecover_keepsDerivedTokensRevocable`, `TestForceRecover_keepsCountingAForkWithCopiedObjects`.
- **Cost:** One log entry for each fork that a repository token of a recovered shard has made in the last year, and a row for that long. Those revocations get 503 while any shard has no leader after a recovery.
- **Not rebuilt:** The counts of `max_forks`, because a live fork's record no longer has its charge. A fork that was created, purged and released among the dropped writes has no record, so its children's tokens lose their link
  (`TestForceRecover_knownIssueUnlinksTheTokensBehindAReleasedFork`). A fix needs each record to store its whole chain of issuers, which is a new format.
