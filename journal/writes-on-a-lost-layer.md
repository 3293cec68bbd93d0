# A fork acknowledged a push on a version that a forced recovery had dropped

The journal admitted it, and an independent model-run test reproduced it: the push became unreadable when the fork's nodes restarted.
The loss was noticed only when a layer was loaded, and the layer was cached.

When a recovered shard asks the others to claim their pins, they now also check each layer of that shard, and mark the forks of a lost one. Those refuse pushes and
forks. It needs cluster version 4. A push between the recovery and that request can still be acknowledged. Closing that would make every
push to a fork depend on the shards of its ancestors. The test is `TestLostLayers_affectOnlyTheForksThatInheritThem`.
