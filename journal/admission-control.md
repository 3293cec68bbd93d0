# Admission control

## Problem

At three times capacity, goodput should stay above 80% of the peak, with bounded memory. Git does not retry, so a
needless refusal is a failed command, and refusing the last request of an operation wastes the earlier ones. Requests
also accumulate for a second or two during a failover, which must not look like overload.

## Design

- Small requests, uploads, downloads, content reads and ref feeds have separate slots. Waiting repositories are served
  in round-robin order, and each has a limited share of slots and queue.
- An operation is refused at its first request. When the queue is full, that is the one without credentials.
- The POSTs of started operations occupy slots of the first-request class without waiting for them.
- The slot count falls by a quarter for each 200 ms in which most requests took over 100 ms, down to 256, and otherwise
  rises. Overload slows every request and a failed node only those for its shards, so the median separates the two.

The first version had fixed limits, sized for a failover. Under overload it admitted so many operations that their
POSTs overflowed their own queue and were refused after the advertisement had been paid for.

## Measurements

Three nodes on a shared 32-vCPU guest whose load average was between 20 and 260. Capacity itself varied twofold between
runs, so **these figures are weak evidence**. "Peak" is a closed loop with 512 clients, run just before.

```sh
go run ./bench session --targets BINARY --server-cpus 20-21 --files 64 --commits 10 --sessions 8000 \
    --zipf 0.3 --batch-setup --warmup 8s --duration 15s --clients 7000 --rate RATE
```

On net/http and two CPUs, in operations a second:

| Peak | Offered | Fixed limits | Push p99 | Adaptive | Push p99 |
| --- | --- | --- | --- | --- | --- |
| 2,145 | 6,400 | 1,524 | 14.4 s | 2,344 | 4.3 s |
| 3,406 | 6,400 | 3,266 | 5.8 s | 4,348 | 2.9 s |
| 3,572 | 6,400 | 1,203 | 16.3 s | 699 | 13.4 s |
| 1,892 (run after) | 13,000 | not run | | 855 | 19.1 s |

In the third row the load average rose from 120 to 260 during the runs. In the fourth the generator could not send the
offered rate. The adaptive limit and the slots that POSTs occupy were added together and not measured separately.
One node's resident memory, sampled in the second and third rows, was about 210 MB at the peak and 308 to 394 MB
under overload.

Adaptive, behind the cheaper HTTP front, for 12 s at exactly three times the preceding peak:

| CPUs | Peak | Goodput | Share | Push p99 |
| --- | --- | --- | --- | --- |
| 1 | 1,012 | 534 | 53% | 11.0 s |
| 1 | 874 | 690 | 79% | 9.4 s |
| 1 | 854 | 635 | 74% | 10.4 s |
| 2 | 1,734 | 1,419 | 82%; 76% without the final drain | 5.1 s |

No run had a wrong answer. Pausing one of three nodes at 1,500 operations a second caused no refusal and no failure,
and the slowest operation took 2.4 s.

## Result

**The 80% target is not met.** The likely cause, which was not profiled, is that a refusal still costs a TCP connection.
If it costs the fraction r of an operation, goodput at three times capacity is (1 - 3r) / (1 - r), so 80% needs r below
0.09. The next thing to try is to stop accepting for a moment while the queue is full, which leaves the excess in the
kernel. It would also delay the second connection of a push that has started.
