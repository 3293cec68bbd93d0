# The tail at the user's peak, before and after the changes to waiting

**Question.** Do the changes to checkpoints, reads, slow nodes, repairs and the limiter shorten the tail at 111,200 operations/s, also when a machine with many replicas dies?
The target without a fault is no refusal, and a p99 of at most 1.5 times that of eight bare round trips. [The last run of this size](peak-on-machines.md) had 23,025 refusals and 1.9 times.

One machine cannot answer this. It carries a tenth of the load, and its nodes share one disk and one host. The tail at full size came from the slowest of 100 machines, and a repair there has 32 receivers.

**Answer. The servers stopped refusing, and their own tail is shorter. The p99 over all clients did not improve, and misses the target: 2.7 and 2.9 times the control.**
With plain git, ac956f5a refused nothing in either measured window, where f6cda109 refused 17,271 and 64,549 operations. It did refuse 1,457 before one window; the sampled ones came from one node, 3 s after the load began.
In every plain run, one to three generators fell 10 s behind their schedule and set the overall p99. At the generators that kept their CPU, the new code's p99 was 1.0 and 1.1 times the control's.
No answer was wrong in 96 million operations, which include the final check of each session's last push.

## Method

100 servers in three zones and 40 generators were virtual machines with 8 vCPUs, a tunnel for a network and an idle round trip of 2 ms. Nodes had cgroups, client TLS and default settings,
except for `--monitor-listen` and `--slow-request-threshold 250ms`. Six runs followed each other on the same machines, in the order of the columns, each from empty data with 500,000 sessions.

```sh
bench populate --urls ALL --forks 25000 --push --pool-connections --clients 64 --owner NODE     # on eight generators, in runs 1 and 2
bench session --urls ALL --batch-setup --parents ... --zipf 0 --sessions 12500 --rate 2780 --clients 4000 --timeout 30s \
    --warmup 10s --duration 150s --echo-port 8402 --check-readiness --start-file FILE           # runs 5 and 6: --proxy-program gitfleet --proxies 6
```

- All runs used one generator binary, with two uncommitted changes. It logged each request and each change of readiness. `--owner` chose all 247 shards with a replica on the node, not only those that it led.
- From run 3 on, the six slowest generators had half a share of the load, and the others 3,005 operations/s. That did not help, because the withheld CPU moved to other generators.
- Run 1 began 10 s late, so its steady window is 60 s. A request belongs to the phase in which it was scheduled. Percentiles cover completed operations, and are up to 3% too high.
- The least time divides a floor of 450 µs for an operation, or 250 through proxies, by 800 cores. Its second figure adds what the tunnel and the kernel's threads used.

## Without a fault

| 111,200 operations/s offered | 1: f6cda109 | 2: ac956f5a | 3: ac956f5a | 4: f6cda109 | 5: f6cda109, proxies | 6: ac956f5a, proxies |
|---|--:|--:|--:|--:|--:|--:|
| Completed a second | 108,500 | 109,100 | 109,900 | 108,900 | 110,600 | 110,500 |
| **Refused** | 17,271 | **0** | **0** | 64,549 | 0 | 397, by proxies |
| Never sent by a late generator; failed | 64,510; 87 | 89,407; 294 | 52,290; 0 | 41,318; 0 | 0; 0 | 0; 478 |
| Time taken; least time; with the tunnel, s | 60; 3.7; 17 | 70; 4.3; 19 | 70; 4.3; 19 | 70; 4.3; 20 | 70; 2.4; 13 | 70; 2.4; 13 |
| Setup, s: half of the generators; 90%; last | 38; 38; 47 | 24; 28; 46 | 28; 30; 39 | 34; 36; 47 | 23; 25; 29 | 22; 25; 30 |
| Whole window, with any fault, s: the same | 150; 151; 162 | 150; 150; 161 | 71; 72; 77 | 70; 72; 78 | 120; 120; 120 | 120; 120; 121 |
| Final check, s: the same | 10; 12; 33 | 9; 16; 22 | 9; 11; 23 | 9; 12; 23 | 4; 4; 13 | 4; 5; 13 |
| **All clients:** p50; p99, ms | 107; 11,900 | 139; 11,900 | 151; 11,200 | 165; 11,500 | 14; 208 | 18; 4,850 |
| Control: p50; p99 | 93; 3,630 | 120; 4,320 | 127; 3,850 | 139; 4,080 | 23; 312 | 27; 1,400 |
| **Ratio of the p99s** | 3.3 | **2.7** | **2.9** | 2.8 | 0.67 | 3.5 |
| p99 of half of the generators; 90%; the last | 1,020; 2,800; 14,900 | 606; 6,110; 16,800 | 741; 5,760; 14,500 | 1,820; 7,470; 14,100 | 67; 321; 606 | 93; 1,870; 7,470 |
| Generators that lost less than a core: number | 30 | 25 | 25 | 22 | 25 | 19 |
| Their p99; their control's; ratio | 6,850; 2,100; 3.3 | 1,110; 1,080; 1.0 | 741; 680; 1.1 | 2,350; 1,570; 1.5 | 67; 127; 0.53 | 90; 113; 0.79 |
| HTTP requests that took a node over 100 ms; 1 s, % | 2.2; 0.15 | 1.5; 0.04 | 1.6; 0.04 | 5.3; 0.40 | 0.03; 0.00 | 0.09; 0.00 |
| **Cores of the median server.** Computing: node; workers | 1.69; 0.32 | 1.79; 0.32 | 1.84; 0.34 | 1.83; 0.36 | 1.00; 0.33 | 1.03; 0.34 |
| Sending: the tunnel; kernel threads | 1.38; 0.42 | 1.37; 0.39 | 1.40; 0.39 | 1.38; 0.38 | 0.90; 0.34 | 0.95; 0.34 |
| Waiting for the disk; idle | 0.04; 3.7 | 0.05; 3.4 | 0.06; 3.4 | 0.08; 3.2 | 0.10; 4.7 | 0.07; 4.4 |
| Withheld from servers: median; 90%; highest | 0.6; 2.0; 5.2 | 0.8; 2.0; 5.2 | 0.7; 2.4; 4.7 | 0.9; 2.6; 5.0 | 0.5; 2.1; 4.3 | 0.8; 2.3; 4.2 |
| Withheld from generators: the same | 0.3; 1.7; 4.3 | 0.8; 3.0; 4.0 | 0.8; 3.2; 4.3 | 0.8; 2.5; 4.1 | 0.6; 2.8; 3.5 | 1.0; 3.5; 3.9 |
| gitfleet's CPU for an operation, µs | 1,850 | 1,880 | 1,900 | 2,020 | 1,200 | 1,220 |
| Databases checkpointed | 50,000 | 623,000 | 944,000 | 757,000 | 874,000 | 1,006,000 |
| Elections; retried calls a second | 2,005; 10,000 | 271; 17 | 548; 33 | 2,713; 12,900 | 1,801; 487 | 1,096; 49 |
| Nodes withdrawn at one time | Not sampled | 10 to 19 | 10 to 19 | Not sampled | Not sampled | 8 to 17 |
| Logged slow requests' time: calls; confirmation, % | 25; 9 | 16; 1 | 15; 1 | 33; 11 | 36; 18 | 46; 2 |

Runs 3 and 4 are the best pair: their hosts withheld the same mean of 1.1 cores. The failures of runs 1 and 2 are requests that late generators sent to the machine after its death.
Selecting generators by withheld CPU was decided after the results of runs 1 to 3 were known, and is imperfect: a generator can be slow without it, as one in run 1 was.

## A machine dies

The machine was cut off, and killed a second later. Its repair began after the grace period of 30 s. In runs 5 and 6 it held only the sessions' replicas.

| | 1: f6cda109 | 2: ac956f5a | 5: f6cda109, proxies | 6: ac956f5a, proxies |
|---|--:|--:|--:|--:|
| The 35 s around the death: refused; failed, without the unsent | 4,462; 2,966 | 0; 3,470 | 0; 3 | 0; 0 |
| p99 of all clients; of the median generator; its control, ms | 11,900; 642; 588 | 11,500; 481; 454 | 416; 83; 135 | 661; 69; 110 |
| Slowest operation through proxies, s | | | 3.5 | 5.0 |
| Repair: replicas; s; replicas a second | 216,000; 12; 18,000 | 216,000; 8; 27,000 | 16,000; 3 | 16,000; 3 |
| During it: refused | 1,135 | 0 | 0 | 0 |
| p99 of all clients; of the median generator; its control, ms | 11,900; 467; 393 | 11,900; 303; 278 | 1,870; 58; 131 | 741; 57; 83 |
| Withheld from the median server: around the death; in the repair | 0.4; 0.4 | 0.7; 0.4 | 0.8; 0.4 | 0.4; 0.4 |

The plain failures are connections to the dead machine, in the 2.7 s that two health checks need. The times of the repair come from polls of the status, and are uncertain by a second or two.

## Why the last ones were last

**Slower machines, among the generators.** In run 3, three generators sent 99% of the operations above 8.4 s, and their hosts withheld 3.2 to 4.3 of their 8 cores. Those operations were spread evenly over the gateways.
Latency counts from the scheduled time, so it includes a late generator's backlog of up to 10 s. The control has no such backlog, which is why the ratio exceeds 1.5 for both versions.

Run 6 is the worse of its pair. One generator, with 0.5 idle cores, sent 95% of its slowest 1%, and all its refusals and failures were the limit on connections of three generators' proxies.
Its hosts withheld more than in run 5. One pair cannot tell whether the new code added to that.

With f6cda109, the refusals came from slow gateways, which became unready only after they had refused: the worst of run 4 lost 5 cores and refused 13,581. The new code withdraws them, and the others take about 15% more clients.

## What stands in the way

| Measurement | Consequence |
|---|---|
| A generator needs about 4 of its 8 cores, and hosts withhold up to 4.6 | The overall ratio measures the generators. The next run needs about twice as many |
| The control's p99 is 680 ms or more beside plain git | These machines cannot show the limit of 50 ms |
| 1,457 refusals before one window | A load that starts at once can overload a slow node before it is withdrawn |
| Nodes became unready 38 and 44 times in 70 s | Withdrawals follow the withheld CPU, and keep up to a fifth of the gateways out of service |
| About 3,000 plain commands fail when a machine vanishes | Only faster health checks or the proxy avoid that |

## The small runs

These used different machines each, the same load for each server and plain git. None refused an operation in its window.

| Servers; build | Steady p99; control, ms | In the repair | Replicas a second; receivers | Retried calls in the repair |
|---|--:|--:|--:|--:|
| 6; 82693f47 | 170; 191 | 270; 185 | 2,600; 1 | 41,900 |
| 12; f494003d | 180; 156 | 278; 170 | 9,400; 3 | 514 |
| 14; 6c86dbcf | 175; 175 | 191; 170 | 5,700; 3 | 281 |

A wrong guess: a slow generator in the last small run looked like bad luck. Among 40, every run had some. All the machines together cost 581 core-hours, of which the small runs took 44.
