# A restore revived revoked namespace tokens

A model-run review of the documents suspected this, and `TestRestore_keepsNamespaceTokensRevokedInAClusterWithTheSameSecret` showed it:
a new cluster with the old secret accepted a revoked namespace token for the restored repositories. Backups had no revocations.

The manifest now lists them under a key that earlier releases ignore, and a restore sends them to every shard before its first import.

No backup can have a later revocation. So from cluster version 4, a namespace token carries a hash of the cluster id in its unused repository id, and another cluster refuses it.
Valid tokens must then be created again after a disaster, as with the new secret that the manual has always required. The tests are the one above and `TestAuthority_Verify_bindsANamespaceTokenToItsCluster`.

Open: an older token names no cluster, and refusing those would break an upgrade. They expire within a year. The first test has the expected failure.

Cost: 18 bytes of manifest for each id, and one call to each shard for every 1,024 of them in a restore. A restored revocation is kept for a whole token lifetime again.
