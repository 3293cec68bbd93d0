# `init` reported success on a serving cluster

An independent model-run test of operations ran `init` while one node restarted. It printed "Resumed the creation" and exited with 0, because
any unready member counted as an interrupted creation. It now resumes only if a node has not activated its map, or a shard is still in its bootstrap term.

Test: `TestFindInterruptedCreation_ignoresUnreadyNodeOfServingCluster`. No cost.
