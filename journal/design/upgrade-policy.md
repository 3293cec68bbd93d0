# Rolling upgrades only from the previous release

**Invariant:** no node of this release runs below cluster version 4, and its start changes neither its data nor a peer while it can see a peer below that version.

- **Problem:** 06eae7c could run beside two older releases. That took 66 version comparisons outside the catalog, 16 gates in the gateway and fallbacks in the clients, and each feature had three behaviors to test.
- **Decision:** Only the previous release, at its highest cluster version, can be replaced node by node. Older data opens after a full stop. No file needs converting for that, because every old format is still read.
- **What else depends on the stored version:** the handshake refuses a peer that does not support it, the placement leader raises the cluster to the highest version that a node reports, and a replica raises its own when it applies a later entry.
  So a node that raised itself to 4 would force the whole cluster to 4 through any peer of 06eae7c, and stop the members of 5c1499f.

| Option for a node that is started too early | Result |
|---|---|
| Raise the directory at once, and stay unready without campaigning until no old peer answers, as 06eae7c did beside 0b2bdf3 | The node cannot return to its release. It needed a switch in the Raft core, and checks in readiness, reports and replica creation |
| Require an option that confirms the full stop | Every operator needs a step, and a wrong confirmation does the same harm |
| **Ask the members and seeds first, and exit before the first write** | Chosen. It is one function before the node opens anything, and the switch and the three checks are deleted |

- **06eae7c before the rise:** its nodes support 4, so the handshake would accept them. But the rise would end the operator's way back, and stop a member of 5c1499f that is only unreachable. So the check compares the version at which a peer runs, not only the one that it supports.
- **The check uses a network of its own.** With the peer address already bound, nodes that start together would wait 3 s for each other's handshakes.
- **Limit:** a peer that is down or cut off looks stopped. If it runs an older release, the handshakes keep the two apart (`TestEarlyNode_staysApartFromOlderNodesThatStartLater`). If it runs 06eae7c, the cluster rises to 4, which loses no data.
- **Tests:** `test/upgrade` lost the tests of mixed clusters with 679e562 and 5c1499f. `runScenarios` takes one change of format through both mixed clusters, a rollback and the rise.
