# A restore revived revoked namespace tokens

A model-run review of the documents suspected this, and `TestRestore_keepsNamespaceTokensRevokedInAClusterWithTheSameSecret` showed it:
a new cluster with the old secret accepted a revoked namespace token for the restored repositories. Backups had no revocations.

The manifest now lists them under a key that earlier releases ignore, and a restore sends them to every shard before its first import.
Binding tokens to the cluster id would also have covered revocations after the backup, but not existing tokens, and would have
invalidated the valid ones after a disaster.

Cost: 18 bytes of manifest for each id, and one call to each shard for every 1,024 of them in a restore. A restored revocation is kept for a whole token lifetime again.
