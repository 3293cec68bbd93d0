# `init` and the recovery of shard 0 revived expired keys

An independent model-run test of recovery created a cluster from an unpruned secret file, and the expired admin token worked for
another overlap. A forced recovery of shard 0 had done the same once. Only the map records when an overlap ends, so a map without that record began it again.

Nodes now report their retirements, and the leader merges them. Where no node has the record, `init`, `force-recover` and `recreate-shard`
expire the replaced keys at once. A time in the secret file would not do, because the overlap begins only when the last node has the file.

Cost: a rotation that is pending on every surviving node when shard 0 is recovered loses its overlap.
Tests: `TestSecretRotation_newClusterAcceptsOnlyTheNewestKeys`, `TestSecretRotation_recoveryOfSystemShardRevivesNoExpiredToken`, `TestComputeRetirements_restoresThoseOfReports`.
