# A repeated `init` called a node a member of cluster ""

Found by CI, where `TestClient_Initialize_createsOneClusterIfConcurrentCallsOmitDifferentNodes` failed once with
`the cluster is already initialized: node n0 belongs to cluster ""`. On overloaded cores it failed in 1 of 960 runs.

A node read its map, then its cluster id, then its replicas. If it activated its first map in between, its description had replicas and no cluster id,
or a cluster id and no shards. `init` took the first for a foreign node and refused to resume; the second made it print a shard count of -1.
A node now describes itself again if its cluster id has changed meanwhile, which happens once. The other readers of both, `buildReport` and `restoreVoters`, already skip groups that their map lacks.

Test: `TestService_DescribeNode_isConsistentDuringActivation`. Without the fix, 115 of 200 activations gave a contradictory description. No cost.

## Two races of the tests

- The two tests that resume a creation assumed that it was still incomplete. But the activated node spreads its map, and after a delay of 4 s both got a correct "already initialized".
  They now stop that node's loops first, and assert the same as before.
- `Network.Close` does not wait for handlers. One stored `format.json` while `t.TempDir` removed its directory, in 4 of 960 runs. `startService` now repeats the removal until it succeeds.

With all three changes, each of the three tests passed 3,600 runs on overloaded cores.
