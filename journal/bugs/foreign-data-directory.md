# A node on another cluster's data directory

Found by an independent model-run test of operations.
The node led shards with foreign data, and the pushes that it acknowledged were lost. Only placement compared cluster ids.

A dialer now offers the id of its cached map as an ALPN name, and the listener refuses another id. The foreign node does not exit, because neither side can tell which of them is wrong. Earlier releases neither send nor check the id.

Test: `TestNetwork_peerOfAnotherClusterReachesOnlySeeds`.
