# The tail of the main job below saturation

**Question.** Through proxies, is the p99 of pushes and fetches within 30 ms at 8,200 operations/s, which saturated release 06eae7c? What is the highest rate within the limits of 50 ms, and of 100 ms for a fork?

## Method

Twelve nodes had 12 vCPUs of a quiet 32-core machine, and the generator and eight proxies had the other 20. Each line of a table is one window, and the windows of a run follow each other.

```sh
taskset -c 12-31 bench session --targets PROGRAM+tls+proxy --nodes 12 --server-cpus 0-11 --cluster-shards 0 --clients 1024 --sessions 30000 \
    --zipf 0 --batch-setup --seed 7 --warmup 12s --duration 15s --rate 8200 --later-rates 10000,12000,0 --timeline
```

## With checkpoints in batches

| Run | Path | Operations/s | Window, s | Push p99, ms | Fetch | Fork | Server µs |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | Proxies | 8,200 | 10 | 20 | 15 | 41 | 978 |
| | | 8,200 | 10 | **60** | 41 | 79 | 931 |
| 2 | | 8,200 | 70 | **66** | 47 | **143** | 1,014 |
| 3 | | 8,200 | 15 | 20 | 14 | 40 | 970 |
| | | 10,000 | 15 | **61** | 45 | **182** | 880 |
| | | 12,000 | 15 | **124** | **106** | **283** | 795 |
| 4 | Plain git | 4,100 | 15 | 24 | 20 | 34 | 1,678 |
| | | 5,000 | 15 | **61** | **54** | 91 | 1,607 |
| | | 6,000 | 15 | **112** | **102** | **166** | 1,555 |

Every short first window was within the limits, and no later one. I first blamed the host, which withheld 13 vCPU seconds from run 1 and 46 from run 2. But it withheld 0.07 s in the second worst second of run 2.

The p99 of each second of run 2 showed the cause. It was 15 to 20 ms at first, and then at least 36 ms in every third second from the 17th to the 68th. That is the period of the batches of checkpoints that time
requires. They begin about 60 s after a node's start, and nodes that started together run them together: about 20 groups each, with a file and a sync for each repository. **A measurement that ends earlier misses them.**

Garbage collection is the second cause. A node collected every 8 s, for 160 ms, with 132 MB live. 18% of the requests above 25 ms overlapped a collection of their own node, which collected for 2% of the time. The heartbeats are
aligned on all nodes, but slow requests were spread evenly over their period. The servers' CPUs were only about a quarter idle at 8,200 a second, because an operation costs 1.6 times what it does at saturation.

## Options

| Option | Verdict |
|---|---|
| **A busy node starts each checkpoint when it is due** | Chosen. The batches save the wake-ups and syncs of an idle node, which keeps them |
| A different phase on each node | Not built. Each batch would still delay its own node's requests, and those whose term it reports |
| 30 s of [headroom](../design/heap-headroom.md) instead of 10 | Not tried. It would take about 350 MB more on each node at this load |
| Ask the other follower when a term report is late | Not tried. Confirmation was 38 of the 47 ms of a slow read |

## With checkpoints spread

These ran in this order on one machine, through proxies, after a warm-up of 20 s. The second commit also has a quarter of an hour of other changes.

| Commit | Operations/s | Window, s | Push p99, ms | Fetch | Fork | p99 of the worst second | vCPU seconds withheld |
|---|--:|--:|--:|--:|--:|--:|--:|
| With batches | 8,200 | 35 | **56** | 40 | **123** | 252 | 38 |
| 2f318f6 | 8,200 | 35 | 20 | 14 | 36 | 23 | 10 |
| 2f318f6 | 8,200 | 18 | 21 | 14 | 37 | | 5 |
| | 10,000 | 18 | 26 | 18 | 47 | | |

The period of 3 s is gone, and an operation costs no more: 954 and 972 µs. Pushes meet the required 30 ms and **miss the goal of 15**. The highest rate that was tried, 10,000 a second or 833 for each core, is within
the limits. These are not three alternating runs, and the first run on a new machine is always disturbed most. Higher rates, plain git and a window of 330 s were not measured after the change.

## A window of 330 s

One run of commit 227073c at 8,200 operations/s had a p99 of 7.3 s for a push, 7.2 s for a fetch and 7.5 s for a fork, and a median of 217 ms for a push. The host withheld 3,035 vCPU seconds in
its 428 s, against 1 to 82 in the other runs of the main job on that commit. All 2.7 million operations completed correctly, at 992 µs each. The five slowest took 13 to 18 s, between seconds 210 and 220.
The run has no timeline, so it does not show that the host was the only cause. It has to be repeated, with `--timeline`.

A window of 155 s on commit 545fe2d had a p99 of 74 ms for a push, 52 ms for a fetch and 166 ms for a fork, at 1,015 µs for each operation. The host withheld 960 vCPU seconds in its 240 s.
Both disturbed runs had this load, so its many wake-ups of idle vCPUs may themselves cause the waiting. That was not tested.
