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
