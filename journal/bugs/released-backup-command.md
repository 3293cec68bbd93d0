# The backup command of 5c1499f omits what cluster version 4 adds

**Found by** an independent model-run test of upgrades. It upgraded the nodes, but ran `backup create` from 5c1499f. After a restore with the same
secret, a revoked namespace token worked, and a `keep_tags` fork exceeded its quota.

**Cause.** The command encodes the records, and that release knows neither the list of revocations nor the credit for copied refs. Its backup
is what it always was.

**Remedy.** The changelog's upgrade steps now include the machine that makes backups. Refusing the old command was rejected, because
scheduled backups would stop at the upgrade, and its backups do hold every repository.

The same test found that a `keep_tags` fork which 5c1499f created has no such credit either. That is open:
`TestUpgrade_inheritedTagsDoNotCountAgainstTheQuota` is its expected failure.
