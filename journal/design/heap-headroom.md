# The headroom of a busy node's heap

## Problem

An operation allocates 78 KB in 670 objects on the nodes. With 5,000 sessions on four nodes and 2,048 replicas on each, a node had 120 MB of live heap and collected
every 5 s. Marking took 39 of the 1,096 µs of an operation, workers included, while the node used a tenth of the 4 GiB that its memory plan reserves for the heap.

With a goal that is a fixed multiple of the live heap, the cost for an operation depends on the density of pointers, not on the size. That is why 8,192 shards
made marking dearer: a replica is about 128 small objects, and they dilute the ballast, which has no pointers.

## Options

| Option | Outcome |
| --- | --- |
| Allocate less | The profile is flat. About a third of the bytes are in crypto/tls. The largest site of this project has 5%, and `mallocgc` spends at most 3 µs for any of them |
| Fewer objects for each replica | Not built. They belong to etcd's Raft, the row caches and the closures of a dozen tasks, and no site has a tenth of them |
| A higher percentage for all nodes | Rejected. A lightly loaded node would pass 400 MiB, and gain little |
| **Headroom for 10 s of allocation** | Chosen |

The rule applies only to a heap whose ordinary goal is at least 256 MiB, and uses the lowest rate of four collections, so a short request does not trigger it. The headroom is at most
five times the live heap, and the goal at most a third of the heap's limit. The first slow cycle takes it back. It costs memory: a request that allocates quickly for four
cycles now grows such a heap too.

## Result

These are single profiles of 30 s on four vCPUs of a busy guest, at saturation, [scaled by X25519](../measurements/many-sessions.md#method). A node served 580 operations/s.

| | Before | After |
| --- | --: | --: |
| Collections of a node in 40 s | 8 | 5 |
| Marking and write barriers, with the workers', µs for an operation | 44 | 28 |
| Heap goal, MB | 360 | 605 |

That is 1.5% of an operation. A busier node should gain more, which was not measured.
