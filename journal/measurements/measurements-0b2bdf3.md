# Measurements of release 0b2bdf3

The manual had these figures when 0b2bdf3 was released, and they were not measured again. They describe that release, which had
two HTTP servers, a fixed number of shared workers and no chunk rows. [Separate machines](scale-0b2bdf3.md) and the
[soak](soak-0b2bdf3.md) have their own entries, and [performance](../../docs/performance.md) has the current figures.

**Hardware.** One KVM guest with 32 AMD EPYC vCPUs (SHA extensions), 125 GiB of memory, Linux 7.3, and
ext4 without a journal on a virtio disk. Go 1.26.8, git 2.39.5. Three gitfleet nodes share 8 vCPUs and
the disk and keep three copies; the peer has 8 vCPUs and keeps one. Traffic is on loopback without
client TLS. The guest ran only benchmarks, some side by side on disjoint vCPUs. Figures marked **busy**
come from a guest of the same type that also ran builds and tests. In runs marked **contended**, the guest's
vCPUs waited for the host's. No run had a wrong answer.

Unless a section gives other CPUs, each command is:

```sh
taskset -c 8-15 go run ./bench ARGUMENTS --server-cpus 0-7
```

## Targets

| Target | Result |
| --- | --- |
| [40 times the peer's throughput per core](#the-main-job) | Met: 44 to 49 times |
| [p99 limits at 70% of saturation](#latency) | Met, except in a run on a contended host |
| [Half the throughput with 20 times more repositories than fit in memory](#more-repositories-than-fit-in-memory) | Met: 52 and 54% at 21 times what the workers hold. The p99 limits held in one run of two |
| [3,000 pushes/s to one repository](#one-hot-repository) | Met, except in a run on a contended host |
| [20 times the peer's winners on one branch](#one-hot-repository) | **Missed:** 15 to 19 times |
| [10,000 forks and clones in 60 s](#bursts-of-forks-and-clones) | Met |
| [Parent push p99 of 50 ms during that burst](#bursts-of-forks-and-clones) | Met |

## The main job

`session --duration 75s --warmup 2s`: 1,000 sessions, Zipf 0.99, 128 closed-loop clients. Every gitfleet
run included checkpoints and collection. None included compaction, which a session is too short to
trigger. No request was refused or failed.

gitfleet, the peer and the first complete version, commit 451f33d, ran in turn, alone on one guest.

| Operations/s per server core | Run 1 | Run 2, **contended** | Run 3, **contended** |
| --- | --- | --- | --- |
| gitfleet | 2,879 | 2,274 | 2,392 |
| Peer | 58.2 | 51.2 | 53.8 |
| gitfleet at 451f33d | 1,342 | 1,106 | 1,200 |
| Ratio to the peer | **49** | **44** | **44** |
| Ratio to 451f33d | 2.1 | 2.1 | 2.0 |

Run 1 did 20,561 operations/s at 347 µs of server CPU each. The peer ran with `--sessions 200 --duration 20s`,
because its setup is slow, and 451f33d for 30 s. On another guest the peer did 55.2 with gitfleet's arguments and 63.4
with 200 sessions. Its best on any guest is 72.5; run 1 is 39.7 times that.

| Variant, one run each with `--sessions 300 --duration 8s` | Operations/s per server core |
| --- | --- |
| Default | 2,982 |
| Cluster with `--actors-per-worker=1` | 2,415 |
| Client TLS, `--targets gitfleet+tls` | 998 |

### Budget of one operation

All three nodes and their workers, on 4 vCPUs of the **busy** guest at about 8,000 operations/s. Counts come from
`perf stat -p` and `/metrics` over 10 s, and shares from `perf record`. The kernel accounts for 39% of the CPU time.

| Part | Share of CPU |
| --- | --- |
| Client connections: accepting, reading, the 401, responses, closing | 24% |
| Authentication, admission, routing, and requests that the gateway's own node owns | 11% |
| Sending packs, mostly those of clones | 3% |
| Receiving frames from nodes and workers, including Raft steps | 11% |
| Sending frames | 8% |
| Serving calls from other nodes | 7% |
| Writing and syncing the log | 5% |
| Applying log entries | 4% |
| Rest of the node, including the Go scheduler | 8% |
| Workers, mostly indexing and checking pushes | 19% |

| Resource | Per operation |
| --- | --- |
| System calls | 18.5, of which 5.7 `recvfrom`, 4.8 `sendto` and 2.7 `epoll_pwait` |
| Context switches | 1.7 |
| Allocations, without workers | 108, totalling 14 KB |
| Batches of messages that nodes send | 2.0, totalling 3.2 KB |
| `fdatasync` of the log | 0.08, or 0.3 per push |
| Log bytes | 1.9 KB. Segments are also filled with zeros once, until they are recycled |

## Latency

`session --rate 14400 --clients 512 --duration 60s`: an open loop at 70% of saturation. Two runs, in ms.
`hot-repository` used the same disk for the first third of each.

| Operation | p50 | p99 | p99 limit | p99.9 | Maximum | p99 of a third run, **contended** |
| --- | --- | --- | --- | --- | --- | --- |
| Push | 7.6, 7.7 | 18, 24 | 50 | 31, 40 | 79, 67 | 120 |
| Fetch of new commits | 2.7, 2.8 | 11, 14 | 50 | 20, 26 | 72, 54 | 103 |
| Fetch of nothing | 1.6, 1.6 | 6.9, 9.1 | 50 | 16, 17 | 67, 40 | 89 |
| Fork | 15, 15 | 29, 36 | 100 | 41, 63 | 69, 82 | 120 |
| Fork request to finished clone | 25, 26 | 48, 61 | 250 | 77, 102 | 109, 121 | 209 |

## More repositories than fit in memory

`cold --warmup 40s --duration 40s`, with the generator on vCPUs 8-19: uniform traffic over 55,000 sessions of
the main job, with default server settings. The six workers held 2,586 actors, so the ratio is 21. Checkpoints ran
throughout. The second run was **contended**, and shared its disk with benchmarks of the peer.

| Loop | Operations/s | Server CPU per operation, µs | Push | Fetch of new commits | Fork | Fork to finished clone |
| --- | --- | --- | --- | --- | --- | --- |
| Closed | 11,507 | 609 | 45 / 61 | 31 / 46 | 50 / 64 | 97 / 170 |
| Open, at 70% | 8,062 | 746 | 28 / 47 | 16 / 33 | 44 / 60 | 75 / 103 |
| Second run, closed | 10,300 | 672 | 50 / 68 | 34 / 51 | 67 / 91 | 111 / 139 |
| Second run, open | 7,201 | 812 | **158** / 209 | 33 / 120 | **500** / 664 | **512** / 688 |
| p99 limit | | | 50 | 50 | 100 | 250 |

Latencies are p99 / p99.9 in ms. The closed loop did 1,643 operations/s per core. That is **54%** of the main
job's 3,056 to 3,101 in three runs of the same build on the same guest, which at 3 s were too short for checkpoints.
The second run did 1,489, or 52% of the [long run](#the-main-job). The cause of its higher p99 was not isolated.

- 37% of the operations activated an actor. Empty fetches need none, and the node's 32 MiB cache of recent
  pushes answered about two thirds of the other fetches. With more sessions a node that cache hits less, and a
  checkpoint writes a database for fewer pushes. Without the cache, an operation cost about 17% more (**busy**).
- "Memory" is the workers' memory. The databases fitted in the page cache. Dropping them from it every second
  cost 955 µs, between runs of 851 and 945 (**busy**).

Both busy figures come from a [scale model](../design/cold-repositories.md) with 8,000 sessions.

## One hot repository

Three runs each; the first was **contended**. The main job ran beside `hot-repository` on 16 other vCPUs.

| Arguments, with `--warmup 1s` | gitfleet | Push p99, ms | Peer |
| --- | --- | --- | --- |
| `hot-repository --duration 20s` | 2,589, 3,392, 3,572 pushes/s | 50, 34, 31 | 201, one run of 6 s |
| `hot-branch --duration 5s` | 218, 229, 234 winners/s | 5.5, 4.9, 4.7 | 15.0, 12.1, 14.5 |

One thread checks all pushes of a repository, so `hot-repository` uses only about half of the 8 vCPUs.
`hot-branch` is limited by the latency of one writer's fetch, advertisement and push.

## Losing a node

```sh
go build -o bin/ ./cmd/gitfleet ./bench
sudo taskset -c 12-15 bench/failover.sh bin/gitfleet bin/bench kill 0-11 --rate 5000
```

Five nodes share 12 vCPUs, and clients use the four that do not fail. One run each with default settings, in which no request failed or
was refused. The p99 is that of each second, for the repositories that the failed node did not own. Re-replication
starts after a grace period of 30 s. An overload benchmark used other vCPUs and the same disk until about 27 s after the fault.

| | Kill | Pause | Cut-off |
| --- | --- | --- | --- |
| p99 before the fault, ms | 9 to 12 | 10 to 13 | 9 to 11 |
| p99 during the failover | 10 to **36** | 10 to 13 | 9 to 13 |
| p99 with four nodes | 9 to 13, and once **53** | 10 to 16 | 9 to 14 |
| p99 during re-replication | 10 to 22 | 12 to 17 | 9 to 17 |
| Time from the fault to three replicas | 34 s | 35 s | 35 s |
| Slowest push to a repository of the failed node, in separate runs | 1.4 s | 2.6 s | 1.3 s |

## Bursts of forks and clones

32 clients fork one parent and clone each fork once, while the parent receives 10 pushes/s. The generator
had CPUs 8-23. `history` is the 1.6 GiB dataset of [Large pushes](#large-pushes), pushed beforehand and
passed with `--cluster` and `--parent`; its tip is 8 MB. The nodes were restarted before each run except the
blobless ones, which empties their caches. The page cache was emptied only for the run with 30 pushes/s.
Stock git verified every distinct pack, and no request was refused or failed. Cells list each run.

| Parent | Arguments after `burst` | Forks | Time, s | Pack GB/s per server core | Parent push p99, ms | Fork p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `history` | | 10,000 | 12.5, 13.0, 12.2 | 1.04, 0.99, 1.07 | 26, 34, 22 | 32, 33, 31 |
| `history` | `--push-rate 30` | 10,000 | 12.7 | 1.02 | 26 | 32 |
| `history` | `--clone blobless --forks 1000` | 1,000 | 6.4, 5.4, 5.7 | 1.36, 1.53, 1.49 | 211, 53, 29 | 56, 54, 50 |
| `history` | `--clone full --forks 32 --clients 16` | 32 | 14.6 | 0.80 | 47 | 24 |
| Generated, 100 MB tip | `--files 56000 --forks 500` | 500 | 7.2, 5.7, 6.9 | 1.35, 1.55, 1.42 | 30, 31, 31 | 31, 35, 40 |
| Generated, 5.6 MB tip | | 10,000 | 11.4, 10.9, 11.2 | 0.99, 1.00, 0.98 | 29, 23, 24 | 33, 31, 32 |
| The same | `--clone full --forks 5000` | 5,000 | 5.3, 5.2, 5.5 | 1.14, 1.17, 1.10 | 20, 39, 25 | 32, 31, 33 |
| The same | `--push-to-head --forks 5000` | 5,000 | 6.4 | 0.75 | 26 | 37 |

A run has 53 to 381 pushes, so its p99 is one of its four slowest.

**Roofline.** A loop that only writes 256 KiB buffers to a loopback socket sends 2.5 GB/s per core (**busy**).
The first clone of a pack through a node also pays for its SHA-1. In the full-clone run of `history`, the 16 initial
clones each computed it; concurrent clones now share it. Six full clones through one node, from cold caches, then
reached 1.16, 1.39 and 1.30 GB/s per core of the node processes (**busy**, two vCPUs, `curl` as the client).

## Single operations

`operations --targets gitfleet,gitfleet+tls,peer,peer+tls --large-files 15000 --large-commits 3000`, with 4
vCPUs for each target and 4 for its client. Cells are the median wall time of three samples in ms,
small / large repository, including the git client's own work.

| Operation | gitfleet | gitfleet, TLS | peer | peer, TLS |
| --- | --- | --- | --- | --- |
| REST create | 2.6 / 2.8 | 4.4 / 4.4 | 4.2 / 5.4 | 6.1 / 6.0 |
| REST delete | 2.2 / 2.2 | 3.3 / 3.3 | 7.8 / 9.1 | 9.0 / 8.7 |
| REST fork | 4.1 / 4.8 | 6.1 / 6.2 | 10 / 15 | 14 / 13 |
| REST get | 0.9 / 1.1 | 2.4 / 2.0 | 0.4 / 0.5 | 1.6 / 1.6 |
| REST list | 1.5 / 1.5 | 2.7 / 2.6 | 0.4 / 0.4 | 1.6 / 1.4 |
| clone --depth=1, after a push | 244 / 1,196 | 332 / 1,229 | 295 / 999 | 332 / 1,040 |
| clone --depth=1, first | 279 / 1,376 | 328 / 1,278 | 254 / 1,131 | 340 / 1,081 |
| clone --depth=1, repeated | 256 / 1,114 | 311 / 1,327 | 336 / 1,180 | 360 / 1,147 |
| clone --filter=blob:none, first | 88 / 291 | 131 / 279 | 83 / 291 | 121 / 352 |
| clone --filter=blob:none, repeated | 60 / 178 | 127 / 227 | 84 / 252 | 139 / 311 |
| clone, first | 381 / 1,851 | 422 / 2,097 | 463 / 1,819 | 426 / 1,802 |
| clone, repeated | 463 / 1,933 | 447 / 1,950 | 418 / 1,950 | 455 / 1,770 |
| fetch --unshallow | 647 / 2,720 | 688 / 2,589 | 623 / 3,736 | 655 / 3,441 |
| fetch of nothing | 22 / 18 | 78 / 73 | 24 / 23 | 76 / 74 |
| fetch of one commit | 34 / 42 | 87 / 88 | 44 / 53 | 90 / 88 |
| fetch of one commit, shallow | 38 / 46 | 97 / 110 | 44 / 53 | 96 / 107 |
| lazy fetch of one blob | 26 / 24 | 86 / 78 | 30 / 27 | 69 / 81 |
| ls-remote | 15 / 13 | 63 / 54 | 22 / 20 | 58 / 67 |
| push of a branch deletion | 26 / 20 | 131 / 100 | 26 / 29 | 86 / 70 |
| push of a new branch | 30 / 27 | 124 / 148 | 42 / 45 | 86 / 79 |
| push of one commit | 32 / 27 | 133 / 121 | 62 / 81 | 127 / 135 |
| push of the whole history | 236 / 1,016 | 340 / 1,081 | 426 / 1,950 | 500 / 1,950 |

The worst ratio is REST list, at 3.8 times the peer's time, because it [calls every node](../design/repository-list.md).
With git it is a small push over TLS, at up to 1.9 times, probably because each push opens a
[second connection](../design/git-over-http.md).

## Forks

The hardware is the same. The sections on fork latency and depth list three runs on its quiet
guest, with the nodes on CPUs 0-7. The others are single runs on a guest whose load average was between 10 and
200, so compare their rows rather than rely on the absolute times.

`bench growth` grows several repositories from one baseline of 3,072 files, about 6 MB, and measures
them in turn, one request at a time through a random node.

### Fork latency

```sh
taskset -c 8-23 go run ./bench growth --targets gitfleet --server-cpus 0-7
# The first two rows:
taskset -c 8-23 go run ./bench growth --cluster DIR/cluster.json --parent big/history --depth 0 --refs 0 --files 512 --commits 50
```

| Parent | Forks a run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 1 MB | 500 | 4.4, 4.4, 4.0 | 6.5, 6.1, 6.5 |
| 1.6 GiB, a million objects, pushed beforehand | 500 | 4.4, 4.4, 4.2 | 6.7, 6.0, 7.4 |
| 50,000 refs | 500 | 4.3, 4.0, 4.2 | 7.5, 8.3, 8.3 |
| At depth 1,000 | 500 | 3.9, 3.9, 3.7 | 6.3, 7.2, 6.1 |
| Each level of that chain, flattening included | 1,000 | 3.7, 3.8, 3.7 | 20, 20, 20 |

### Depth 1,000

From the same runs: a chain with a push at every level, against an unforked repository with the same
pushes. Workers ran under their 128 MB limit, and no request failed.

| p50, ms | Depth 1,000 | Unforked | Highest ratio |
| --- | --- | --- | --- |
| Full clone (20 samples) | 20.2, 20.5, 20.7 | 16.4, 18.4, 18.2 | 1.23 |
| Depth-1 clone (20) | 14.7, 14.7, 15.1 | 15.0, 15.2, 16.6 | 0.98 |
| Push (500) | 3.1, 2.9, 2.9 | 3.2, 3.0, 3.0 | 0.97 |
| Fetch (500) | 1.1, 1.1, 1.1 | 1.2, 1.2, 1.2 | 0.95 |

With 50,000 refs a fetch took 1.5 ms, and a push 48 to 51 ms, because Git's push protocol lists every ref.

### After 100,000 pushes

```sh
go run ./bench growth --targets gitfleet --depth 0 --refs 0 --pushes 100000 --rounds 10 --samples 200
```

| p50 / p99, ms | New repository | After 100,000 pushes |
| --- | --- | --- |
| Push (2,000 samples) | 6.3 / 15 | 6.4 / 21 |
| Fetch (2,000) | 3.3 / 6.4 | 3.3 / 5.6 |
| Fork (2,000) | 7.0 / 15 | 7.2 / 12 |
| Depth-1 clone (10; p50 / maximum) | 20 / 75 | 49 / 1,524 |

No answer was wrong, but seven of the full clones exceeded what the generator keeps and were not verified.

### Disk use

`du` of one node's data directory (`--workers 2`), at least 30 s after the last request:

| State | Total, MB | Packs and databases | Catalog | Log |
| --- | --- | --- | --- | --- |
| Empty | 4.4 | 0 | 4.4 | 0 |
| A baseline of 30,000 files | 60 | 55 | 4.4 | 0 |
| And 10,000 untouched forks | 74 | 55 | 19 | 0 |
| Baseline deleted, forks expired | 21 | 0 | 19 | 1.5 |

That is at most 1.5 KB per untouched fork and replica. Of the catalog's final 19 MB, 18 MB are four
preallocated write-ahead log files of its store. `TestFork_deletionAndExpiryFreeDisk` checks that no
database or pack file remains.

### One actor per worker

With `--actors-per-worker=1`, each active repository has a process and a cgroup to itself, and `--workers`
(default 128) is the number of repositories that a node keeps active.

```sh
go run ./bench session --cluster DIR/cluster.json --duration 8s --batch-setup --sessions 200
```

| Cluster flags | Sessions | Server CPU per operation, µs |
| --- | --- | --- |
| `--cpus 4` | 200 | 1092, 952, 898 |
| `--cpus 4 --actors-per-worker 1 --workers 96`, alternating with the above | 200 | 944, 1035, 1024 |
| The same, with more sessions than workers | 1,000 | 1780 |

## Large pushes

    go run ./bench large --repeats 3
    go run ./bench large --datasets many-objects,huge     # huge needs 35 GB of disk

Each run starts an empty three-node cluster, or stock git with fsync on and one copy. It runs
`git push --mirror`, then `git clone --mirror` through another node. It fails unless the clone has
the source's refs and passes `git fsck --full --strict`. The datasets are seeded and kept in
`--dataset-dir`; `--scale` shrinks them.

| Dataset | Content |
|---|---|
| `blob` | One incompressible file of 600 MiB |
| `small-objects` | 325,000 text files, 585 MiB packed |
| `delta-chain` | Ten versions of a 200 MiB file, as one chain |
| `history` | 1,009,735 objects in 1.6 GiB, with merges and 770 tags |
| `refs` | 45,000 branches and 5,000 annotated tags |
| `many-objects` | 5,000,000 tiny objects |
| `huge` | Ten incompressible files, 6 GiB |

Hardware: one KVM guest with 32 AMD EPYC vCPUs, cgroup v1, and one ext4 disk for the client and all
three replicas; git 2.39.5. The guest ran only these benchmarks, side by side, each with its client on
6 to 9 vCPUs. Figures marked **busy** come from 2 to 4 vCPUs of a guest that also ran builds and tests.

### Results

Times are in seconds and show the range over all runs. CPU is the sum over all server processes, so
gitfleet's includes three copies. Every clone passed fsck, and no worker was killed.

| Dataset | Runs | Push | stock | Push CPU | stock | Clone | stock | Clone CPU | stock |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `blob` | 2 | 3.5-3.9 | 21 | 8.9-9.1 | 27 | 22-23 | 18 | 1.2 | 24 |
| `small-objects` | 2 | 8.8-9.4 | 17 | 15-19 | 21-22 | 16-17 | 18-19 | 1.0-1.1 | 8.2-8.4 |
| `delta-chain` | 1 | 6.2 | 69 | 6.9 | 70 | 67 | 50 | 1.2 | 41 |
| `history`, **busy** | 1 | 36 | 69 | 95 | 108 | 70 | 72 | 6.2 | 22 |
| `refs`, **busy** | 1 | 1,067 | 1,194 | 10 | 29 | 2.5 | 5.5 | 0.5 | 3.2 |
| `huge`, **busy**, on tmpfs | 1 | 103 | not run | 160 | not run | 230 | not run | 11 | not run |

Memory is in MiB, the highest of any run. Process memory is the anonymous memory of the largest
worker or git process and node growth is that of the resident set, both sampled ten times a second.
The cgroup's peak includes the page cache of spill files, which the kernel reclaims at the limit.

| Dataset | Worker memory | stock | Cgroup peak | Node growth |
|---|--:|--:|--:|--:|
| `blob` | 4 | <1 | 6 | 16 |
| `small-objects` | 15 | 65 | 51 | 16 |
| `delta-chain` | 5 | 4,430 | 128 | 16 |
| `history` | 37 | 310 | 127 | 29 |
| `refs` | 56 | 42 | 56 | 50 |
| `huge` | 5 | not run | 5 | 31 |

A 77 KiB delta bomb that declares a terabyte is refused in 29 ms (**busy**).

### Reading the results

- Git unpacks a pack of fewer than 100 objects into loose objects and compresses them again. That is
  most of stock git's time for `blob` and `delta-chain`. Its `index-pack` alone takes 5.3 s for `blob`
  and 14.2 s for `delta-chain` (**busy**), so with `receive.unpackLimit=1` it would be about level with
  gitfleet on `blob`.
- Clone times are the client's. Git 2.39 also unpacks such a pack when it clones from gitfleet, which
  answers with protocol v0 if a repository has few refs.
- The `refs` push is almost entirely CPU time of the client's `git send-pack`. The same request sent
  with curl is answered in 1.2 s. Ref updates travel in the log, here as one entry of 2.6 MiB, so a
  node's memory grows with their number and the length of their names.
- Indexing depends on the disk once the index exceeds the cgroup, at about two million objects.
  [journal/design/pack-indexing.md](../design/pack-indexing.md) has measurements of the indexer alone.

### Effect on other repositories

A node writes uploads and extent copies one chunk at a time. If it has stored a small push within the last
second, it waits for each chunk's writeback and then pauses for 0.5 to 4 times as long as the write took.
The pause grows while small pushes are slower than they were without large writes.
`gitfleet_bulk_write_pause_seconds_total` counts the pauses. An owner also pauses between packs of 64 KiB to 1 MiB.
A worker that indexes for more than 0.5 s,
or while other pushes wait for one, runs at nice 10.

    taskset -c 16-31 go run ./bench large-pushes --targets gitfleet --server-cpus 0-7

The scenario sends 1,000 session operations a second, first alone and then during eight simultaneous
`git push` commands. Only requests that start during those pushes count for the second figure. Each row is
one run, with no request refused or failed.

| Each large push | Rounds | Push p99 alone, ms | With large pushes | Fetch p99 alone, ms | With large pushes | Median and slowest large push, s |
|---|--:|--:|--:|--:|--:|--:|
| `blob`, 150 MiB | 2 | 8.8 | 10.6 | 4.4 | 6.3 | 30, 39 |
| `--dataset small-objects`, a quarter | 1 | 9.3 | 12.7 | 4.7 | 7.4 | 20, 21 |
| `--dataset delta-chain --scale 0.2` | 1 | 8.7 | 17.2 | 5.8 | 7.6 | 4.4, 5.8 |

**Large pushes pay for this.** Without pacing, the eight `blob` pushes take 5 s and push p99 is 328 ms.
A single 600 MiB push beside 50 operations a second takes 9 s (**busy**).

With only one vCPU for each node and a disk that other programs also use (**busy**), eight pushes of
60 MiB raised push p99 by 1.5 times in one run and by 7.8 times in another.

### Small operations on a large repository

    go run ./bench large --datasets history --fetches 1,1000,50000
    go run ./bench large --datasets history --fetches 1 --scale 0.002
    go run ./bench growth --depth 0 --refs 0 --pushes 100000 --rounds 2 --samples 250

Server CPU in ms, one run each (**busy**). gitfleet has [no reachability bitmaps](../design/bitmaps.md),
and stock git has none after a push.

| Operation | 151 commits | stock | 77,001 commits, a million objects | stock |
|---|--:|--:|--:|--:|
| Push of one commit, mean of 50 | 8.5 | 41 | 7.3 | 77 |
| Fetch of one commit, mean of 50 | 2.2 | 25 | 3.0 | 58 |
| Fetch 1,000 commits behind | | | 161 | 1,570 |
| Fetch 50,000 commits behind | | | 6,011 | 19,304 |

After 100,000 pushes, on tmpfs, a push takes 3.9 ms of server CPU instead of 2.9, and a fetch 1.1 instead of 0.9.

## Cost of a clone

The history has 1.0 million objects and 1.7 GB. The figures are server CPU seconds for one v2 `fetch` request: all processes of a three-node cluster answering `curl`, and `git upload-pack --stateless-rpc` 2.39.5 writing to `/dev/null`. The machine is a 32-vCPU AMD EPYC guest that other work kept at a load average near 95, which inflates both sides. A cell with one figure is one run.

| Request | gitfleet, first on a node | gitfleet, repeated | git with bitmaps | git without |
| --- | --- | --- | --- | --- |
| Full clone | 2.44, 2.36, 2.52 | 1.76, 0.88 | 6.95, 8.35, 8.86 | 17.3, 15.6, 17.9 |
| `--filter=blob:none`, 56 MB | 0.16 | 0.04 | 0.43 | |
| `--depth=1`, 8 MB | 0.18 | under 0.01 | 0.15 | |

## REST latency

One request at a time through the Go client, 11 repetitions, on three local nodes with `--cpus 4`. The machine, a
32-vCPU AMD EPYC KVM guest, had a load average of about 100 from other work. The small repository is gitfleet's own
(810 KiB). The large one is generated: 1.6 GiB, 1,009,735 objects, 77,001 commits, 3,100 files at the tip. The largest
worker cgroup peaked at 90 MiB, page cache included, with no OOM kill.

```sh
gitfleet repo import . t/small && gitfleet repo import LARGE.git t/large
go run ./bench/endpoints -repeat 11 t/small t/large
```

| median (maximum), ms | t/small | t/large |
| --- | --- | --- |
| create | 1.5 (6.9) | 4.7 (14.2) |
| fork | 2.4 (3.3) | 3.8 (12.1) |
| fork at a commit | 3.5 (6.5) | 3.1 (31.7) |
| get | 0.4 (0.7) | 0.2 (0.4) |
| placement | 0.3 (0.5) | 0.2 (3.1) |
| update | 1.1 (3.2) | 0.9 (1.5) |
| list, one page | 1.7 (5.4) | 2.7 (5.0) |
| delete | 0.8 (4.3) | 1.2 (2.4) |
| refs, all | 0.5 (0.9) | 3.0 (5.4) |
| log, one page | 1.3 (5.0) | 1.2 (2.7) |
| log, all | 1.1 (1.4) | 1975.9 (2084.9) |
| commit by abbreviated id | 0.3 (0.7) | 0.5 (1.8) |
| tree | 0.5 (0.7) | 0.8 (1.0) |
| raw file | 0.7 (1.3) | 0.8 (2.2) |
| compare first and last commit, all | 2.6 (3.8) | 14.8 (18.0) |
| archive | 21.9 (32.5) | 148.4 (159.4) |
| create commit | 2.7 (4.2) | 3.3 (7.9) |
| ref feed, first event | 1.0 (3.6) | 1.1 (1.5) |
| mint token | 1.3 (1.8) | 1.4 (5.3) |
| revoke token | 0.6 (0.8) | 0.8 (1.4) |
| cluster | 20.7 (22.2) | 20.5 (21.9) |

## Command line latency

Process start included. [REST latency](#rest-latency) has the command, the hardware and the repositories.

| median (maximum), ms | t/small | t/large |
| --- | --- | --- |
| `gitfleet repo create` | 10.9 (16.7) | 16.2 (25.1) |
| `gitfleet repo fork` | 13.6 (19.5) | 16.1 (19.7) |
| `gitfleet repo show` | 13.9 (17.0) | 9.7 (16.0) |
| `gitfleet repo update` | 12.3 (21.7) | 13.0 (15.3) |
| `gitfleet repo list` | 13.1 (19.9) | 14.5 (18.4) |
| `gitfleet repo delete` | 12.7 (17.2) | 12.8 (20.3) |
| `gitfleet token create` | 12.0 (15.7) | 12.3 (22.0) |
| `gitfleet credential` | 10.9 (15.1) | 9.6 (12.6) |
| `gitfleet status` | 20.6 (30.8) | 20.4 (22.8) |

One import took 0.4 s for the small repository and 31 s for the large one.

## Replication

On a shared KVM guest with 32 AMD EPYC vCPUs and ext4 without a journal. The first three rows are ranges
of three runs of `go test ./internal/cluster/multiraft -run '^$' -bench . -cpu 4`. CPU is that of three nodes together.

| Measurement | Result |
| --- | --- |
| CPU per proposal of 3 KB, with 256 and 32 callers | 115 to 140 µs; 237 to 287 µs |
| CPU per read confirmation, with 256 and 32 callers | 11 to 12 µs; 24 to 25 µs |
| Restart of one node with a cached 1 GB log and a trivial state machine | 4.8 to 6.5 s |
| Idle node process in `gitfleet cluster --nodes 40 --workers 1`, median and maximum | 2.0% and 3.0% of a core on a quiet guest; 1.3% and 2.2% on a busy one |
| Failover from a killed, paused or cut-off leader, in the simulation, median and maximum | 1.05 s and 1.20 s |
| The same from a leader that can send but not receive | 1.40 s and 1.77 s |
