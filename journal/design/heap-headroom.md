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

## Starting before the runtime

The governor started a collection at 90% of the headroom, so that it would have all threads. But the runtime's own trigger moves down to 70% when
collections are slow, and a collection on one thread is slow, so one miss caused the next. In one run of 40 s, the runtime started 10 of 18 collections.
In a test of checkpoints, such a collection marked for 1 to 3 s on one thread, with a p99 of up to 1.6 s, because `GOMAXPROCS` cannot change meanwhile.

The governor now starts at 65%, which no trigger precedes. The headroom is 15 s and at most seven times the live heap, so a busy node collects about as often
as before. A node with a smaller heap collects 1.4 times as often.

| Not built | Reason |
| --- | --- |
| A share that adapts to misses | It must miss to learn, and the runtime remembers the slowest of its last cycles |
| 30 s of headroom | It would save about 3% of a node's CPU time. In this guest, touching and converting the added memory costs what that saves in two minutes |
| Fewer live objects | A node had 730,000 in 130 MB, and marked them in 0.4 s of CPU time on a busy guest. The largest site, the rows of the catalogs' overlays, has 8% |
