# A returning node accepted a retired admin token

A model-run test of admitted faults cut a node off during a rotation and sent it purges with the old admin token. The node
checked them against its own keys, held them while its links were down, and then applied 23 of 60. It could also mint tokens without any peer.

| Option | Verdict |
| --- | --- |
| The owner checks the key id of each call | Not built. It changes every call, and misses minting, which calls no owner |
| A cut-off node refuses every token | The last survivor could not be recovered, and a paused node does not know that it was away |
| A lease on the keys | Chosen |

An exchange of maps begins the lease, and heartbeats extend it. Without it a request waits up to 10 s, as for a failover, and its token is then verified again.
The status and the recovery of shards are exempt, and so is the sole voter of a recovered shard.

Cost: a clock read in each request, and one placement round before the first request after a pause of 5 s. Nodes that return together
[begin no lease for each other](returning-majority.md#what-other-nodes-can-tell-them). Remaining: nodes that keep running behind a partition extend each other's lease.
They cannot tell that from the loss of the other nodes, after which they have to serve. `TestService_ConfirmKeys_failsInAMinorityThatKeptItsLease` is the expected failure. A grace period under 5 s leaves a gap of the difference.

Test: `TestSecretRotation_pausedNodeAppliesNoRequestOfExpiredToken`.
