# All seeds on empty disks

An independent model-run test of operations emptied the three seeds, which held shard 0. They never obtained a map, since a node asked
only its seeds for one, so `recreate-shard` took them for unreachable and advised the step that had just been taken.

A node without a map now fetches it from a member that calls it for discovery. Cost: nodes that are emptied for a new `init` rejoin the old
cluster if one of its members still runs with the same secret, and `init` then refuses them.

Test: `TestService_DiscoverMap_givesTheMapToAnEmptySeed`.
