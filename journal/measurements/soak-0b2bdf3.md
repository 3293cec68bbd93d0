# The soak of release 0b2bdf3

`bench soak` checks that memory, descriptors, disk use and latency stay level while repositories come and
go and nodes fail. It starts five nodes with default settings, and needs about 2 cores and 2 GB of disk.

```sh
go run ./bench soak                  # One hour; results in ./soak-output
go run ./bench soak --duration 12h --rate 3000 --output-dir /var/tmp/soak
```

It exits with status 1 after a wrong answer, if a node exits by itself, or if the cluster has not recovered
5 minutes after a fault. It does not judge the trends.

## Results

`go run ./bench soak --seed 3` at commit `adefa94`, with nodes and generator on 4 vCPUs of an AMD EPYC
virtual machine. Other work used its remaining CPUs and the same disk.

![Memory, descriptors, disk use, latency and goroutines during the hour](soak.svg)

The table has medians of 10 s samples for the [reference node](#faults), the node that is never restarted. Memory
is resident and anonymous. Latency covers requests through all nodes. The first 10 minutes fill the log and caches.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
| --- | --- | --- | --- | --- | --- | --- |
| Node memory, MiB | 149 | 198 | 201 | 203 | 220 | 219 |
| Its live Go heap, MiB, from one profile | 53 | 66 | 66 | 65 | 64 | 67 |
| Worker memory, MiB | 169 | 173 | 173 | 173 | 173 | 173 |
| Descriptors of node and workers | 115 | 121 | 119 | 122 | 126 | 121 |
| Goroutines | 386 | 396 | 395 | 391 | 397 | 390 |
| Disk, MiB | 221 | 255 | 261 | 265 | 267 | 263 |
| Of that, the Raft log | 108 | 129 | 129 | 129 | 129 | 129 |
| Of that, the catalog | 18 | 22 | 23 | 25 | 26 | 28 |
| p50, ms | 2.4 | 2.4 | 2.3 | 2.6 | 2.7 | 2.2 |
| p99, ms | 9.5 | 10.9 | 8.7 | 10.0 | 10.9 | 9.6 |

| Whole run | |
| --- | --- |
| Faults | 59 |
| Forks | 46,853 |
| Requests: completed, failed, refused, wrong | 2,407,583, 643, 0, 0 |
| p50, p99 and maximum, with requests to paused nodes | 2.4 ms, 27 ms, 8.1 s |
| Longest time without a completed push anywhere | 0.29 s, sampled every 0.25 s |

Every failed fork, clone, push or fetch coincided with a killed or stopped node. Two figures were not level:

- **Node memory rose 11% between the second and the last window**, while the live heap did not. The likely
  cause is the catalog's block cache, which is outside the Go heap and limited to 64 MiB. Its size was not measured.
- **The catalog grew about 9 MiB an hour.** It keeps the response for each `Idempotency-Key` for 24 hours,
  and no run was that long.

The soak has no partitions or power losses; [guarantees.md](../../docs/guarantees.md) covers those.

## Load

| Part | Default | Checks |
| --- | --- | --- |
| [Sessions](../design/benchmark.md#definitions) | 1,000 live, 600 operations a second in an open loop | [Every ref and pack](../design/benchmark.md#definitions) |
| Expiring pairs: a fork, a push, a fork of that fork, a push, a fetch, and a TTL of 15 to 60 s on each | 5 pairs a second | The same. Each repository is gone after its TTL, and no earlier read gets a 404 |
| The pairs' baseline, a large push that also expires | A new one every minute | The same |

Every REST write has an `Idempotency-Key`.

## Faults

A fault starts 25 to 75 s after every shard has regained three copies, and lasts 2 to 8 s. A restart would
hide a leak, so node `n0`, the **reference node**, and its workers are only ever paused.

| Fault | In each round of 17 | What happens to a random node |
| --- | --- | --- |
| `pause` | 6 | SIGSTOP. Clients keep sending to it |
| `kill` | 5 | SIGKILL and a restart |
| `stop` | 2 | SIGTERM and a restart |
| `kill-workers` | 2 | SIGKILL to all its workers |
| `empty-disk` | 1 | SIGKILL and a restart without its data directory |
| `outage` | 1 | SIGKILL for a further 35 s, so that its replicas move away and back |

## Output

| File | Content |
| --- | --- |
| `samples.csv` | A row every 10 s, rewritten during the run. A 0 is a missing value, or an empty directory |
| `soak.svg` | The same series, as 60 medians each |
| `report.json` | The benchmark report, with a latency histogram for every second |
| `node-*.pprof`, `worker-*.pprof` | Six heap and six goroutine profiles of the reference node, and of its first worker |
| `stall-*.txt` | The stacks of every node, if no push completed anywhere for 3 s |
| `cluster/` | The nodes' data and logs |

To locate a leak, subtract an early profile from a late one:

```sh
go tool pprof -top -diff_base soak-output/node-heap-1500s.pprof soak-output/node-heap-3300s.pprof
```

## What a node keeps, and for how long

| State | Released |
| --- | --- |
| Raft log, its index, and changed catalog rows | By a [checkpoint](../design/replication-protocol.md#the-log), about every 5 minutes or more often |
| Database of a deleted repository | At its shard's next checkpoint |
| Extents of a deleted repository | 30 s after their last read |
| Cached refs and recent pushes; the owner's actor | With the repository, or when their cache is full |
| Other actors and inherited layers in workers, and the pack indexes that they map | After 3 to 6 minutes without a use |
| Layers, derived clones and chunks in a node's caches | After 3 minutes without a use |
| Complete clone responses in memory | After 30 s without a use |
| Goroutines and buffers left by a burst | After 10 to 20 s without a use |
| Results of write attempts | After 1 to 2 minutes, except each shard's last 1,280 |
| Responses stored under an `Idempotency-Key` | After 24 hours. They are catalog rows on disk |
| Catalog blocks, objects in workers | Only when their cache is full: 64 MiB a node, at most 44 MiB a worker |
