# Concurrent `init` commands split a cluster

Found by an independent model-run test of operations.
Each node kept the map that it had received last, so nodes started under different ids. A node now keeps every prepared map, and `init` activates the node with the lowest id first. A command that loses there activates nothing.

Test: `TestService_HandleActivateMap_activatesOneOfSeveralPreparedMaps`.

## Commands that omit different nodes

A command that omitted the node with the lowest id had another arbiter, so both commands won. A scripted test showed it.

A node now refuses a map that omits the arbiter of a map that it has prepared. An arbiter that prepares a map with another arbiter discards its own maps,
and `init` checks that its arbiter has activated. Each command reaches a majority, so two maps share a node, and the later one there reaches the arbiter of the earlier one.

Cost: if an `init` is interrupted after preparing and its arbiter is then lost, the other nodes must restart before the next `init`. The error says so.
Prepared maps are only in memory, so that restart also ends the protection.

Tests: `TestClient_Initialize_createsOneClusterIfConcurrentCallsOmitDifferentNodes`, `TestClient_Initialize_isSupersededByACallWithAnotherArbiter`.
