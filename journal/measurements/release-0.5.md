# The measurements of release 0.5

These are all runs of commit 8afd68aaa behind [Performance](../../docs/performance.md). None was repeated or left out. Each series had a fresh guest with 32 AMD EPYC vCPUs
that ran nothing else, and used that commit's generator with `--seed 7`. "Withheld" is the steal time of a whole run in vCPU seconds, including its setup.

## The main job

```sh
taskset -c 12-31 bench session --targets PROGRAM+tls --nodes 12 --server-cpus 0-11 --cluster-shards 0 --clients 256 \
    --sessions 30000 --zipf 0 --batch-setup --warmup 15s --duration 60s --later-rates 4100 --seed 7
```

06eae7c had `--cluster-shards 192`. The rows are in the order of the runs, each of which took about 185 s. No operation was refused, failed or wrong.

| Saturation | Withheld | Operations/s | Server cores | For each core | Push p50; p99, ms | Fetch p50; p99 | Fork p50; p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 06eae7c | 4 | 7,585 | 11.19 | 678 | 43; 126 | 28; 111 | 89; 182 |
| 8afd68aaa | 160 | 7,105 | 10.47 | 679 | 43; 117 | 32; 111 | 96; 199 |
| 06eae7c | 65 | 7,047 | 11.18 | 631 | 46; 126 | 31; 114 | 97; 191 |
| 8afd68aaa | 10 | 8,491 | 11.25 | 755 | 37; 97 | 26; 91 | 89; 164 |
| 06eae7c | 13 | 7,928 | 11.38 | 697 | 42; 111 | 28; 96 | 88; 170 |
| 8afd68aaa | 84 | 7,543 | 10.92 | 691 | 41; 119 | 29; 112 | 95; 188 |

| 4,100 operations/s | Server cores | For each core | Push p50; p99; slowest, ms | Fetch p50; p99 | Fork p50; p99 |
|---|--:|--:|--:|--:|--:|
| 06eae7c | 7.07 | 579 | 7.7; 20; 141 | 4.3; 14 | 12; 29 |
| 8afd68aaa | 6.97 | 588 | 7.7; 28; 152 | 5.2; 23 | 15; 54 |
| 06eae7c | 7.65 | 536 | 9.0; 23; 59 | 4.9; 16 | 13; 35 |
| 8afd68aaa | 6.75 | 606 | 7.1; 26; 295 | 4.9; 21 | 14; 55 |
| 06eae7c | 7.07 | 579 | 7.7; 18; 82 | 4.3; 13 | 11; 29 |
| 8afd68aaa | 6.84 | 599 | 7.2; 25; 135 | 5.0; 21 | 13; 47 |

By medians, the ratio for each core is **1.02 at saturation and 1.03 at half load, against a target of 1.3.** The ranges at saturation overlap, so these runs show no gain there.
The rate of both commits fell with the withheld time. The three runs that lost at most 13 s give 1.08 to 1.11, and [earlier commits](release-comparisons.md) had 1.13 and 1.14.

At half load **every p99 is worse than that of 06eae7c,** also in the quiet run. That agrees with the measured cost of [running on one thread](../design/thread-count.md#checkpoints-of-8192-shards-held-all-threads).

## Through proxies

These runs followed on the same guest, with `PROGRAM+tls+proxy --clients 1024`, so they did not alternate with 06eae7c. **The host withheld 1.2 to 3.3 vCPUs on average in all of them.**
No operation was refused, failed or wrong.

| Saturation, 60 s | Withheld | Operations/s | Server cores | For each core | With the proxies' CPU | Push p50; p99, ms | Fetch p50; p99 | Fork p50; p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| First, in a run of 185 s | 310 | 16,756 | 10.64 | 1,575 | 921 | 68; 307 | 48; 287 | 178; 598 |
| Second, 184 s | 262 | 16,393 | 10.52 | 1,558 | 912 | 70; 311 | 50; 287 | 178; 541 |
| Third, 119 s | 397 | 13,877 | 9.77 | 1,421 | 851 | 82; 365 | 59; 332 | 207; 729 |

| 8,200 operations/s | Server µs; proxy µs | Push p50; p99; slowest, ms | Fetch p50; p99 | Fork p50; p99 |
|---|--:|--:|--:|--:|
| The first run's second window, 60 s | 914; 694 | 12; 54; 147 | 6.0; 39 | 26; 120 |
| The second run's | 894; 709 | 10; 44; 240 | 5.2; 31 | 23; 110 |
| `--rate 8200 --duration 330s --timeline`; 478 withheld in 411 s | 874; 686 | 9.0; 47; 606 | 4.5; 33 | 19; 90 |

The ratios to the median of 06eae7c are 2.32, 2.297 and 2.10, so the target of 2.3 is **missed in two of three runs.** Earlier commits had 2.47 and 2.5 on quieter hosts.

In the long window, the p99 of all operations exceeded 30 ms in 94 of the 331 seconds, 50 ms in 35 and 100 ms in 12. Of those 35, 14 were in the first minute and 11 in seconds 205 to 223.
The worst had 356 ms, so [the earlier stall of 7 s](main-job-tail.md) did not recur. Steal time was not recorded for each second, so these runs do not separate the host's part of the tail.

## Against the first versions

This and all later sections ran on a second guest. The command was `session --sessions 512 --zipf 0.9 --batch-setup --warmup 3s --duration 12s --server-cpus 0-5`, on three nodes with plain HTTP.
The three programs alternated, and no operation was refused, failed or wrong.

| Each run | 451f33d | 0b2bdf3 | 8afd68aaa |
|---|---|---|---|
| Operations/s | 8,359, 8,567, 7,793 | 17,186, 16,264, 14,368 | 11,565, 10,933, 9,915 |
| For each server core | 1,564, 1,640, 1,465 | 3,229, 3,038, 2,792 | 2,161, 2,034, 1,874 |
| Fetch p99, ms | 35, 34, 37 | 15, 17, 19 | 26, 29, 33 |
| Push p99, ms | 39, 37, 41 | 23, 25, 27 | 34, 36, 39 |
| Fork p99, ms | 44, 44, 47 | 31, 34, 37 | 68, 71, 72 |
| Withheld | 1, 0, 1 | 0, 2, 19 | 1, 1, 7 |

That is 1.30 times the first working version for each core, with slower forks. It is **0.67 times 0b2bdf3, at 1.7 times its fetch p99,** where the target was parity.

## Single scenarios

No operation was refused, failed or wrong. The first four rows had three nodes on 22 vCPUs, and the others 12 on 12.

| Command | Withheld | Result |
|---|--:|---|
| `hot-repository --clients 5000 --push-refs --duration 120s` | 4 | 9,116 pushes/s; p50 533 ms, p99 811; 17.0 cores |
| `hot-repository --clients 1000 --random-files 10 --duration 120s` | 1 | 5,557 pushes/s; p50 158 ms, p99 565; 7.2 cores |
| `landing --clients 256 --duration 8s` | 0, 0, 0 | 3,082, 2,910, 2,886 landings/s; p99 166, 152, 160 ms; 2.8 cores |
| `hot-branch --clients 64 --warmup 2s --duration 10s` | 0, 1, 0 | 221, 236, 223 winners/s; longest wait 434, 369, 467 ms |
| `lfs-burst --nodes 12 --rate 3000 --duration 10s`, plain HTTP | 97 | 1,000 downloads of 256 MiB in 87 s; 10.1 copies entered the caches. The p99 of a push rose from 10 to 70 ms, of a fetch from 7 to 57, and of a fork from 14 to 129 |
| `mixed --batch-setup --duration 15s --warmup 6s`, TLS | 16 | Sessions at 3,385 operations/s; 9.2 cores; last clone after 64.6 s; large push 24.2 s, and 4.1 alone |

| `mixed` | Completed | p50; p99; slowest, ms |
|---|--:|--:|
| Session push before the burst | 5,606 | 6.5; 20; 36 |
| Session push | 59,724 | 12; 56; 582 |
| Session fetch | 79,710 | 7.7; 49.7; 492 |
| Session fork | 1,121 | 21; 103; 320 |
| Fork of the baseline | 10,000 | 24; 111; 270 |
| Push to the baseline | 1,940 | 13; 150; 215 |
| Its depth-1 clone | 10,000 | 4,653; 7,733; 9,306 |
| A racing writer's wait for a win | 3,844 | 1,081; 2,523; 3,047 |

## Neighbours

Four clusters ran `neighbours --files 256 --commits 20 --warmup 2s --duration 8s` at once, with ten tenants each. Each had three nodes on 4 vCPUs and a generator on 4 more, and all shared one disk.
**The host withheld 5.3 of the 32 vCPUs.** The sessions ran at 1,500 to 1,600 operations/s, and their p99 without a tenant varied from 11 to 103 ms, so a single ratio says little.

Eleven tenants have no result. The runs had a time limit of 312 s, before which one cluster did not report its last tenant. Another ended with an error during or after `abandoned-requests`.
Its rows and its message were lost to a limit on the output, so it is not known whether the time limit caused that error. No session operation failed beside the other 29.

One attempt to reproduce that error used a slightly earlier build, on two vCPUs of a busy machine that the generator shared. It ended normally, but **966 session operations were refused or failed
beside `abandoned-requests`,** and the p99 rose from 225 ms to 4.2 s. Beside `namespace-feeds` it rose from 113 to 541 ms. Those two tenants need a run on a quiet machine.

| Ratio of p99s | Tenants, with the p99 beside them and alone in ms |
|---|---|
| Above 2: nine | `idle-feeds` 166/22, `idle-connections` 221/35, `long-ref-names` 123/33, `creation-storm` 73/22, `ref-churn` 62/21, `merge-storm` 29/11, `fast-large-pushes` 87/33, `hidden-haves` 102/46, `token-storm` 55/27 |
| At most 2: twenty | `slow-large-pushes` 48/34, `shallow-clones` 30/27, `event-feeds` 77/58, `compressible-pushes` 56/41, `many-file-commits` 77/63, `pipelined-requests` 63/42, `code-searches` 26/103, `slow-small-pushes` 64/36, `restricted-forks` 35/25, `slow-clones` 67/40, `hot-repository` 90/52, `delta-bombs` 38/64, `large-comparisons` 34/51, `invalid-tokens` 70/49, `garbage-collections` 46/56, `many-refs` 40/28, `fast-archives` 55/36, `huge-fetch-requests` 49/52, `mid-sized-pushes` 37/21, `fork-chains` 74/44 |

With nine misses, this run cannot reach the target of 32 of 40. `repair` did not run; [its last runs](../design/repair-share.md) used nearly this code.

## Abandoned requests

`neighbours --server-cpus 0-11 --tenants abandoned-requests --duration 15s` then ran once for each build, on an otherwise idle machine. Neither run had a wrong answer.

| Build | Sessions' operations a second | Refused or failed | p99 beside the tenant; alone, ms |
|---|--:|--:|--:|
| d173a7a4 | 5,478 | **6,946**; the printed one was a 429 | 1,638; 80 |
| 06eae7c | 5,328 | 0 | 373; 48 |

So this is probably a regression. Its cause was not investigated. The cache of archives and the new limiter both came between those builds.
