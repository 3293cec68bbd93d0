# Distributing the layers of a moving parent

## Problem

Each push to a parent creates a snapshot. A replica's worker rebuilt every snapshot from the log, and every
node that owned a fork of it fetched it whole. Bytes grew with nodes × pushes². On 100 machines the replicas
wrote 1.9 GB of RPCs in a 15 s burst, and the owner used 3.0 times the median node's CPU.

## Options

| Option | Outcome |
| --- | --- |
| Send the effects since a snapshot that the receiver has | Not built. Forks ask for snapshots out of order, effects only run forward, and a checkpoint removes them from the log. |
| A delta between any two versions in memory | Chosen. Versions share their older ref runs and their packs, so a delta costs the pack list and the changed runs. A whole layer is the delta from the empty one. |
| Export in the worker | Kept only for a base that the log no longer covers. Otherwise the node applies the new effects to its cached version. |
| Replicas serve every node | Their bytes would still grow with the node count. |
| One rendezvous-hashed cache peer for a repository | Chosen. It has every version that anyone asked for, so it knows each receiver's base. A peer per snapshot would not. |
| A tree of cache peers | Not built. The one peer used 1.1 to 1.3 times the median CPU at 30 nodes. It sends the whole layer once to each node, which is gigabytes for 50,000 refs on 1,000 nodes. |

A delta to an older version can remove a fork's override of an inherited ref. As a tombstone in a newer run,
that would hide the inherited ref, so a delta with a removal merges all runs.

## Results

30 nodes and the generator on 4 vCPUs of a busy machine, data on tmpfs, one run each. The CPUs were saturated,
so latencies mean nothing here. `burst --forks 2000 --push-rate 30` on a 6 MB parent completed 171 pushes in both runs:

| | Whole layers | Deltas through a peer |
| --- | --- | --- |
| RPC bytes of the three replicas, to nodes and workers | 385 MB | 6.4 MB |
| The same, median node | 10.7 MB | 0.9 MB |
| CPU of the owner, the two followers and the median node, s | 2.48, 1.85, 1.79, 1.19 | 2.23, 1.49, 1.44, 1.23 |

## Pins

The wrong guess was that exports explained the owner's CPU. Most of it was one Raft round for each fork's pin.
That cost stays on one node while everything else divides by the node count. A parent now has one pin entry in
flight, and pins that had to wait start at most every 10 ms. An uncontended fork waits for nothing.

`burst --forks 4000` on the 1.6 GiB history, same cluster. The second build also had a cheaper HTTP path.

| | One entry a pin | Batched |
| --- | --- | --- |
| CPU of the owner and of the median node, s | 7.02, 3.68 | 5.45, 3.11 |
| The owner's excess, s | 3.34 | 2.34 |

What remains is an RPC for each pin, the pushes, and a third of the index that the nodes cache.

## On 110 machines

At 10 pushes/s the replicas sent 42 MB of RPCs, and the owner used 2.1 times the median node's CPU. Its profile is
flat: socket reads and writes and the scheduler take over half, and the pin's own code 5 to 8%. A longer batch interval
was not tried, because fork p99 was already 99 ms. Collecting pins on other nodes first would cut the owner's RPCs.

At 30 pushes/s, two replicas sent 67 MB of layers while the median node received 5 MB. The likely cause: when one
follower had not applied a snapshot yet, the peer asked the other, which lacked the base and sent the whole layer.
A replica now rebuilds a base that it has not cached. That was not measured again on separate machines.
