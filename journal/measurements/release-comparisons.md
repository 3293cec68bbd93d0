# Comparisons between releases

## abfd680 against 06eae7c, with 30,000 sessions

The command is that of [Performance](../../docs/performance.md#agent-sessions), with `--warmup 20s --duration 100s`.

| Each run | 06eae7c | abfd680 | abfd680 through proxies |
|---|---|---|---|
| Operations a second | 8,269, 8,168, 8,050 | 9,122, 9,261, 8,967 | 18,954, 19,654, 19,509 |
| For each server core | 724, 714, 703 | 809, 821, 799 | 1,691, 1,764, 1,761 |
| Its ratio to 06eae7c, by medians | | **1.13, which misses the target of 1.3** | 2.47 (target 2.3) |
| For each core, with the proxies' CPU | | | 980, 1,014, 1,014, or 1.42 times |
| Push p99, ms | 108, 111, 107 | 119, 95, 107 | 352, 336, 352 |
| Fetch p99, ms | 94, 95, 93 | 113, 89, 98 | 336, 319, 340 |
| Fork p99, ms | 166, 158, 168 | 195, 170, 182 | 958, 1,180, **5,374** |
| vCPU seconds that the host withheld | 3, 2, 2 | 2, 2, 2 | 2, 5, 16 |

The setup of `bench fleet` makes about 810,000 pushes, which
takes minutes for each run. So these runs used `session --batch-setup --zipf 0`, which has the same load after one setup push for each session. The two setups were not compared.

| Each run | 06eae7c | abfd680 | Through proxies |
|---|---|---|---|
| Server cores in use | 11.43, 11.44, 11.44 | 11.27, 11.28, 11.23 | 11.21, 11.14, 11.08 |
| Server CPU for an operation, µs | 1,382, 1,400, 1,422 | 1,236, 1,218, 1,252 | 591, 567, 568 |
| The proxies', µs | | | 429, 419, 418 |
| The generator's, µs | 1,158, 1,152, 1,152 | 956, 966, 981 | 405, 397, 399 |
| Push p50, ms | 40, 40, 41 | 34, 34, 35 | 52, 53, 52 |
| Fork p50, ms | 86, 87, 88 | 84, 84, 87 | 130, 135, 133 |
| Empty fetch p99, ms | 73, 74, 72 | 87, 69, 75 | 303, 287, 303 |
| Depth-1 clone p99, ms | 158, 125, 131 | 168, 133, 131 | 369, 340, 352 |

Plain git gains 1.13 times, and **misses the required 1.3**, which needs 1,077 µs instead of 1,236. Its p99s have not improved. The [1.27 times on three nodes](many-sessions.md#result)
had 48 shards in both clusters, whereas abfd680 has 8,192 here. How much of the difference they cause was not measured.

Through proxies the ratio is 2.47, and 2.34 in the worst round. With [5,000 sessions and windows of 14 s](../design/proxy.md#with-caches-at-saturation), an operation took 445 to 529 µs.
Forks are the open problem there: their p99 is 3 to 15 times that of pushes, against under 2 without proxies. All forks go to the owners of four baselines, but these runs were not profiled.

## a855d59 with one busy repository

[Performance](../../docs/performance.md#one-busy-repository) has each run. Two questions were open.

- **Does the larger queue end the [refusals of 5,000 writers](../design/batch-packs.md#results)?** None of 1.5 million pushes was refused in three windows of 60 s, nor any in their warm-up. The busiest node used 12.1 to 13.7 of the servers' 15.1 to 16.7 cores.
- **Does the [race queue](../design/race-queue.md) lower the rate of an idle cluster?** With 64 writers it raises it from 125 to 172 winners/s. The servers then use under one core, so the limit is one
  writer's cycle of 5.8 ms, of which the push is 2.5. The 142 to 288 winners/s below had the default of 16 writers, and that case was not measured again.

The host withheld 17, 11 and 2 vCPU seconds from the runs of e6fe616, which could not run `--own-tokens` because it has no `push_refs`.

## 2dbc076 and 38fd88e against 06eae7c

06eae7c alternated three times with each of two later commits, on a guest with 32 AMD EPYC vCPUs that ran nothing else. No answer was wrong.

| Load | 06eae7c | 2dbc076 | 38fd88e |
|---|---|---|---|
| Main job at saturation, operations/s per core | 803, 852, 869 | 921, 924, 964 | |
| Its push p99, ms | 97, 85, 83 | 76, 73, 71 | |
| Main job again, operations/s per core | 499\*, 782, 765 | | 794\*, 859, 576\* |
| 1,000 writers on one repository, pushes/s | 104\*, 209, 145 | | 2,020\*, 2,029, 1,878\* |
| Their refused pushes | 17, 180, 255 | | 7, 52, 0 |

\* The host withheld 400 to 800 vCPU seconds during that run of both loads.

The main job is `fleet --sessions 5000 --duration 30s --open-loop-duration 0 --kill-duration 0 --seed 7`, with the generator on the other 20 vCPUs.
In the other load, three nodes on 22 vCPUs receive pushes over plain HTTP for 15 s. Each writer has its own branch and an unrestricted token, and
each push rewrites 1 to 10 files of 2 KiB. That took a modified `bench hot-repository`, and its p99 of 1.1 to 1.4 s **misses the limit**.

## The cost of the fixes since 5c1499f

5c1499f alternated three times with d36c303, on a guest that ran nothing else. The command was
`fleet --server-cpus 0-11 --sessions 1500 --commits 50 --warmup 3s --duration 15s --open-loop-duration 0 --kill-duration 0`, with the generator on the other 20 vCPUs.
No operation was refused or failed. The added checks in compactions, collections and landings were not measured.

| At saturation | 5c1499f | d36c303 | Ratio of medians |
|---|---|---|--:|
| Operations a second | 9,460, 7,925, 7,388 | 7,305, 5,211, 8,241 | 0.92 |
| Server CPU per operation, µs | 1,166, 1,251, 1,358 | 1,389, 1,665, 1,328 | 1.11 |
| Push p99, ms | 86, 95, 101 | 110, 154, 100 | 1.15 |
| Fork p50, ms | 62, 73, 72 | 93, 118, 88 | 1.30 |
| vCPU seconds that the host withheld | 18, 104, 135 | 103, 211, 30 | |

The host disturbed these runs, and their ranges overlap except for forks. The slightly earlier 2e368ee had ratios of 0.92, 1.10, 1.15 and 1.32 in three
alternating runs from which the host withheld at most 28 s.

[Verifying each shared clone response](../bugs/damaged-hot-pack.md) costs a burst of clones about 16% of its rate for each core.

## 6d1048c against 0b2bdf3

With nothing else running, three nodes on 4 vCPUs alternated six times between commit 6d1048c and release 0b2bdf3. The target is to be no slower.

| Range, and median | 0b2bdf3 | 6d1048c |
|---|---|---|
| `burst --forks 2500`, clones a second | 457 to 649, 569 | 468 to 704, 581 |
| `large --datasets blob`, seconds for the push | 2.8 to 3.9, 2.95 | 2.8 to 3.2, 2.95 |
| `hot-branch --warmup 1s --duration 5s`, winners a second | 165 to 288, 239 | 142 to 272, **199** |

## 41eb179 against 679e562

Commit 41eb179 alternated with release 679e562 on a guest that ran nothing else. The command was
`fleet --sessions 1500 --commits 50 --warmup 2s --duration 6s --open-loop-duration 0 --kill-duration 0`, which uses client TLS on
12 nodes and 12 vCPUs. **A window of 6 s with 1,500 sessions omits most of the cost of checkpoints and evicted actors.** Cells list
every run, and CPU time includes kernel threads. The rate of 3,900 operations/s is 46% of the median saturation of 679e562.

| Further flags | CPU per operation in µs, 679e562 | 41eb179 | Operations per core, by medians | Push p99 in ms, 679e562 | 41eb179 |
|---|---|---|---|---|---|
| `--rate 3900` | 1,997, 1,893, 1,857 | 1,638, 1,769, 1,638 | **1.16x** (target 1.5x) | 17, 16, 14 | **22, 18, 18** |
| `--nodes 3 --pin-nodes --rate 6000` | 1,193, 1,126, 1,167 | 1,134, 1,214, 1,175 | **0.99x** (1.5x) | 19, 16, 20 | 18, **25, 21** |
| None: saturation | 1,411, 1,231, 1,324 | 1,330, 1,357, 1,368 | **0.98x** (1.25x) | 125, 94, 100 | 103, 98, 97 |
| `session` on three plain nodes and 8 vCPUs | 543, 490, 513 | 581, 595, 491 | **0.88x** (1.09x) | 34, 28, 31 | 32, 35, 30 |

**Every target is missed**, as is that of an unchanged p99. A fetch takes one more request than in 679e562, because it is now
answered in protocol v2. The savings in [threads and syncs](../design/thread-count.md) and on [the client's connection](../design/client-path.md)
exceed that cost only on lightly loaded nodes.

A skeleton that has only the sockets, TLS and log syncs of this scenario ran on the same guest. It lacks the workers, clones and Raft,
which took about 270 µs below saturation and 190 µs at it, in profiles of four nodes.

| Median CPU per operation, µs | Skeleton with goroutines | Skeleton as an event loop | Target | 41eb179 |
|---|--:|--:|--:|--:|
| 3,900 operations/s | 1,102 | 978 | 1,262 | 1,638 |
| Saturation | 736 | 671 | 1,059 | 1,357 |

So the first target leaves no time for HTTP, tokens, routing and the owner. The skeleton does not explain the miss at saturation.

The same commits ran on an idle guest with 8 vCPUs, with `--nodes 4 --server-cpus 0-3 --sessions 500 --warmup 3s --duration 15s`:

| Clients | CPU per operation in µs, 679e562 | 41eb179 | Operations per core, by medians |
|---|---|---|---|
| `--clients 96`: saturation | 1,016, 1,027, 1,053 | 999, 1,179, 1,125 | 0.91x |
| `--rate 1500` | 1,694, 1,727, 1,678 | 1,504, 1,530, 1,557 | 1.11x |
| `--rate 1500 --post-quantum`, which negotiates X25519MLKEM768 | 1,939, 1,937, 1,780 | 1,761, 1,813, 1,782 | 1.09x |
| `--rate 1500` through haproxy, which terminates TLS and has `http-reuse always`. Its own CPU time is not counted | 1,280, 1,281, 1,393 | 1,164, 1,216, 1,212 | 1.06x |
