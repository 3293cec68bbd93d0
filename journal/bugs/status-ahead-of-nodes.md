# The status reported versions and keys before nodes used them

Found by an independent model-run test of upgrades and rotations.
Deletions were final after the status showed version 3, and tokens minted after `active` were signed with the old secret. The status showed the leader's map, which other nodes receive a second later.

It now shows the lowest stored version and the retirements common to all nodes that answer. A node that does not answer is not awaited.

Test: `TestSummarizeCluster_reportsChangeOnlyOnceEveryNodeHasIt`.
