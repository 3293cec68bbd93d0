# The user's peak on 100 servers, with faults

**Question.** Does throughput for each core hold when 100 servers carry 111,200 operations/s over a network, and what do clients see when a machine
and then a zone fail at that load? [Nine servers](faults-on-machines.md) could not show a repair with many receivers, nor the effect of the slowest of many machines.

**Answer.** The cluster carried the load in both modes, and an operation cost less CPU than on nine servers. No answer was wrong and no acknowledged push was lost, in 47 million operations.
Through proxies the faults failed no command. **The limits on p99 were missed in both modes, by seconds with plain git.** The run also found that
[a repair could start late](../bugs/grace-period-restarts.md), and its first setup failed.

## Method

100 servers in three zones and 40 generators were virtual machines with 8 vCPUs, running 412554aec with default settings, cgroups and client TLS. Their packets pass through a tunnel
on their own cores, which took 1.3 cores of the median server with plain git, and an idle round trip takes 2 ms. Their hosts withheld 0.7 cores from the median server, 2.4 from the 90th
percentile and 5.7 from the worst. The median server had 3.6 idle cores, so this is about half load.

The cluster held 3.4 million written repositories in the first window. In the second it held 2.9 million, and 0.5 million that were deleted but restorable. Each window had 500,000 live sessions
on four baselines, and lasted 215 s. It ran once.

```sh
bench populate --urls ALL --forks 23000 --push --pool-connections       # on every generator
bench populate --urls ALL --forks 170000 --push --owner NODE            # once, for the machine to destroy
bench session --urls ALL --batch-setup --parents ... --zipf 0 --sessions 12500 --rate 2780 --warmup 10s --duration 215s \
    --echo-port 8402 --start-file FILE --check-readiness                 # or: --proxy-program gitfleet --proxies 6
bench burst --urls ALL --parent PARENT --forks 250 --clients 1 --push-rate 0.25 --start-file FILE2
```

## Results

| CPU of the node and its workers for an operation, without burst or repair | Nine servers | 100 servers | Ratio (target 1.2) |
|---|--:|--:|--:|
| Plain git | 2,240 µs | 1,700 µs | 0.76 |
| Through proxies, which used 640 µs more on the generators | 1,590 µs | 1,010 µs | 0.64 |

Both had 1,110 operations/s for each server, on different machines. The small run had 9,000 live sessions for each server and the large one 5,000.
So the ratios show that nothing grows badly with the cluster, and not that a larger cluster is cheaper.

| Plain git | Completed a second | Refused; failed | p50; p99; p99 of the median generator, ms |
|---|--:|--:|--:|
| Steady, 40 s | 108,900 | 23,025; 25 | 100; 5,110; 2,520 |
| The burst has begun, 49 s | 111,100 | 12,366; 0 | 90; 3,700; 885 |
| A machine that owns 180,000 repositories is destroyed, 75 s | 110,600 | 5,485; 6,906 | 92; 5,180; 680 |
| Another zone is cut off, 28 s | 103,300 | 94,928; 10,203 | 182; 8,390; 2,980 |
| After the cut, 23 s, with the timeouts of its connections | 111,200 | 28,677; 105,894 | 178; 3,670; 2,130 |

| Through proxies | Completed a second | Refused or failed | p50; p99; p99 of the median generator; slowest, ms |
|---|--:|--:|--:|
| Steady, 39 s | 111,400 | 19 | 16; 8,000; 88; 11,500 |
| 10,000 forks and depth-1 clones, 43 s | 111,100 | 0 | 14; 219; 79; 2,650 |
| A machine that owns 44,000 repositories is destroyed, 54 s | 111,200 | 0 | 14; 154; 77; 3,210 |
| Its repair, 16 s | 111,200 | 0 | 15; 131; 71; 606 |
| The rest of its zone is cut off, 26 s | 111,000 | 0 | 17; 2,720; 2,720; 6,420 |
| After the cut, 20 s | 111,400 | 0 | 15; 178; 139; 2,290 |

- **The control.** Eight bare round trips took 90 ms at p50 and 2,560 ms at p99 in the plain window, where a push took 109 and 4,850. That is 1.9 times, against a target of 1.5. Beside proxies the control's p50 was 24 ms.
  Its p99 there is void, because it kept dialing the destroyed machines.
- **The first 30 s through proxies** belong to a few generators that began behind their schedule and overfilled their own proxies. All 19 refusals came then, and about 660 more refusals and failures in the warm-up.
  The printed ones were the proxy's limit on connections.
- **The burst** through proxies had no refusal. A fork and its clone took 315 ms at p99, and a push to the parent 96 ms. With plain git it ran into the faults, and three generators gave up, at 9,486 clones.
- **The repair** of 247 shards took about 13 s in the second window. A server held about 110,000 replicas, so that is roughly 8,000 a second. In the first window it had not begun after 75 s, so
  those shards had no leader while the other zone was cut off.
- Under load at least a tenth of the nodes had given up all their leaderships, and the busiest had twice its share.

## The failed setup

The first attempt set up both windows together, with 900,000 sessions each, beside the population. That is 15,000 concurrent requests. All 80 session processes gave up, after 39,577 refusals and 9,596 timeouts in all.
A session's setup is one push of up to 54 commits. Such a push [counts as a costly call](../bugs/multi-commit-pushes-wait.md), and on an overloaded node it then waits in the queue `exclusive-write`, for up to 30 s.
Nine servers had shown the same for their first 20 s, and the wrong guess was that it would pass as quickly. With 5,000 concurrent requests the setup of 500,000 sessions took 40 s.

The second machine to destroy was meant to own 200,000 repositories too, but it had given up its leaderships when `populate --owner` asked for them.
