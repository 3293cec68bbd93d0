# Admission control

[One limiter](limiter.md) has replaced the controllers of this entry.

## Problem

At three times capacity, goodput should stay above 80% of the peak, with bounded memory. Git does not retry, so a
needless refusal is a failed command, and refusing the last request of an operation wastes the earlier ones. Requests
also accumulate for a second or two during a failover, which must not look like overload.

## First design

- Small requests, uploads, downloads, content reads and ref feeds have separate slots. Waiting repositories are served
  in round-robin order, and each has a limited share of slots and queue.
- An operation is refused at its first request. When the queue is full, that is the one without credentials.
- The POSTs of started operations occupy slots of the first-request class without waiting for them.
- The slot count falls by a quarter for each 200 ms in which most requests took over 100 ms, down to 256, and otherwise
  rises. Overload slows every request and a failed node only those for its shards, so the median separates the two.

The first version had fixed limits, sized for a failover. Under overload it admitted so many operations that their
POSTs overflowed their own queue and were refused after the advertisement had been paid for.

### Measurements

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

### Result

On a quiet machine this design reached 51%. The guess was the cost of a refusal: if that is the fraction r of an operation,
goodput at three times capacity is (1 - 3r) / (1 - r), so 80% needs r below 0.09.

## Second design

### What the profile showed

- **The guess was wrong for plain HTTP.** A refusal that the accept loop answers itself, with the FIN in the same packet,
  costs 26 to 35 µs, and an operation 350 to 800 µs. With TLS it costs about 390 µs, and r is 0.3.
- **The generator did not offer the rate.** Refusals began only at a full queue, so most of its clients waited there, and it
  sent under half of the schedule. It also called `bind` for each connection. When runs side by side had many thousand
  connections open, it used all its CPUs while the servers were half idle, and every build appeared to reach 32 to 77% without TLS.
- **The median hid overloaded workers and owners.** Over half of the requests are advertisements, which need no worker, and
  one slow owner delays only a third. With one owner short of CPU, the push p99 was 16 s.
- **Two busy repositories could fill the queue**, after which every repository was refused.

### Changes

- A new operation is refused if round robin would serve a full set of slots before it. The queue is much longer than that,
  so the request after a challenge is not refused. A client that sends Basic credentials without a challenge looks like such
  a request, and is limited only by the queue.
- The slot count follows the medians of first and of later requests separately.
- An owner limits the repositories that have a running request, and refuses only advertisements. Gateways then refuse that
  owner's commands themselves for 50 ms. A hint without the refusal was rejected: in a large cluster, each gateway sends an
  owner too few requests to act on it.
- With TLS, the accept loop waits until net/http has taken each connection. On a saturated node that takes one round of the
  scheduler, so the excess stays in the kernel's listen queue.

### Measurements

`bench overload` on 3 vCPUs, on a contended host. Each figure is one run. The three runs of the second design include the new
accept loop, which was not measured separately.

| Variant | Goodput as a share of the peak | Push p50, s | Node memory, MiB |
| --- | --- | --- | --- |
| First design, with the corrected generator | 71% | 4.7 | 334 |
| Second design | 84%, 87%, 81% | 4.5, 6.1, 1.6 | 258 to 297 |
| The same, at most 2,000 refusals a second and node, beside the first two of those runs | 92% | 7.6 | 272 |
| TLS, accepting at once | 18% | 10 | 667 |
| TLS, waiting for net/http (chosen) | 94% | 12 | 279 |
| TLS, and a listener that allowed one refusal for four admissions | 94% | 12 | 263 |

On an uncontended host the second design gave 72%, 72% and 102%, so it does not reliably reach 80%.

The bound on plain refusals was not adopted. It buys about 6 points, but the excess then waits in the listen queue together
with health checks, whose median rose from about 0.3 to 0.6 s, and with the second connection of every push. The TLS listener
gained nothing; it was added in `c8b7965` and removed in `05bc615`.

For the owner's limit, the workers of one of three nodes shared a CPU with 20 busy loops, at 2,000 operations/s:

| One run each, busy guest | Completed/s | Push p99, s | Fetch p99, s |
| --- | --- | --- | --- |
| No limit | 1,686 | 11.9 | 6.2 |
| At least 128 repositories, target 500 ms (chosen) | 1,786 | 6.4 | 2.3 |

A minimum of 512 repositories gained nothing in a similar experiment, because the slow owner then held every slot of both gateways.

### What remained

Nothing bounded the CPU time of plain refusals, and latency was seconds: a node with one CPU held 512 admitted operations.

## Third design

The target became 90% of the peak with a p99 under 250 ms.

- **Slots follow the runtime's scheduling delay, not request latency.** A failover leaves the CPUs idle, so the floor could
  fall from 256 to 16 a CPU. A burst may still queue 1,024 operations; refusals start when a backlog has lasted 1 s.
- **A request stops counting after 50 ms,** or slow calls of one tenant would hold the few slots. With a fixed 100 ms, a
  backlog of 1.1 s hid in the workers without any refusal. The time now doubles while over 5% of requests are slow.
- **Admitted operations count until they reach the queue.** The check precedes the challenge, so it admitted 550 at once
  into an empty queue and then refused everything for 300 ms.
- **The accepting goroutine refuses.** It reads the first request line, so a plain refusal is still fair. A TLS connection
  is reset at random, at the rate that leaves one refusal after a handshake for eight admissions. The first controller
  ignored windows without an admission and shed too little; the second also follows the scheduling delay.

Three nodes on 3 vCPUs, one run each. The first two ran side by side on a contended host, with slightly older code.

| Run | Peak, operations/s | Goodput | Push p50 / p99, ms |
| --- | --- | --- | --- |
| Plain, contended | 5,387 | 68% | 91 / 446 |
| TLS, contended | 3,149 | 55% | 123 / 1,573 |
| Plain | 5,658 | 85% | 75 / 287 |
| TLS, with a peak that the host may have lowered | 2,212 | 101% | 103 / 270 |

The changes were not measured separately. A refusal still appears to cost about 50 µs on this guest, even a bare reset,
against 520 µs for an operation; 90% needs under 25. A closed loop of 1,024 clients that retry after 50 ms now gets
refusals instead of a queue, and 75% of the peak at a push p99 of 162 ms.
