# Open limits of tokens, idempotency keys and retries

Model-run tests and reviews found these. Each has an expected-failure test, and the options below were considered but not built.

| Bug and cause | Why it is open | Test |
|---|---|---|
| Each fork of a write token has its own quota | A shared quota needs a count across shards | `TestRepositoryToken_storesNoMoreThanItsQuota` |
| A restore with the old secret lacks later revocations | The backup cannot have them, and refusing all older tokens breaks the valid ones | `TestRestore_keepsNamespaceTokensRevokedInAClusterWithTheSameSecret` |
| Keys of cluster operations are stored in shard 0, which may have no leader | Recovery must work without it | `TestForceRecover_isReplayedAfterASuccessWhileShard0HadNoLeader` |
| Earlier releases accepted ref components that git cannot store | Hiding the ref would hide acknowledged data | `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched` |
