# A repository token could fill the disks with audit records

A `write` token that forked and deleted in a loop added up to 16 KiB to three disks with each fork, for 72 hours, whatever its repository's quota was.

## Fix

Each record names the repository of the caller's token, and the catalog keeps the bytes of each repository's records until they expire.
Beyond the limit of its idempotency records, a repository's tokens can no longer fork. A repeated `Idempotency-Key` still gets its result.
Their other changes, a deletion and a revocation, happen once each and are never refused.
`TestAuditRecordsOfARepositoryAreBounded` stops at one shard's share, and did not stop before.

| Option | Verdict |
| --- | --- |
| Charge the token | Each minted token would bring a new quota |
| Charge the namespace | One agent could then stop the orchestrator's forks |
| Drop the oldest records | A token could erase evidence |
| One counter in the repository's shard, also for forks | Another call and log entry for each fork. Each other shard instead allows an equal share of the default quota |

Namespace tokens are not charged, because they can also create any number of repositories.
