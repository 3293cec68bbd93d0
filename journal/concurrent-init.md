# Concurrent `init` commands split a cluster

Found by an independent model-run test of operations.
Each node kept the map that it had received last, so nodes started under different ids. A node now keeps every prepared map, and `init` activates the node with the lowest id first. A command that loses there activates nothing.

Test: `TestService_HandleActivateMap_activatesOneOfSeveralPreparedMaps`.
