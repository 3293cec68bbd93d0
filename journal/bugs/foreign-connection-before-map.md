# A connection of another cluster outlived the check of its id

A model-run review of the handshake noted that a node without a map accepts any cluster id, and never checked those connections later.
Four runs with real processes gave no wrong answer. The node now closes the foreign ones when it receives its first map. No cost.

Test: `TestNetwork_peerOfAnotherClusterReachesOnlySeeds`.
