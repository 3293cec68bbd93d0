# Busy repositories

[One limiter](limiter.md) has replaced the controllers of this entry.

## Problem

[Equal shares](scheduler.md) protect a namespace, but not a repository among hundreds of busy ones in its own namespace.
Each of those has a share and always uses it, so a request of the main job waited for a whole round. After a second of that
the gateway saw overload and refused the namespace. Shared workers admitted 768 calls and ran them in arrival order, so
their fair queue never had a waiter. Requests with an invalid token passed no queue at all.

## Design

What tells a careless client from the main job is neither its number of repositories nor the cost of one request: it
leaves no pause. A sketch of leaky buckets measures that for each repository. Busy ones pass a narrow queue before they take
any slot, so they cause no backlog where overload is measured. The same type runs in front of each shared worker.

## What was tried

`bench neighbours`, three nodes on 2 vCPUs of a busy machine, one run each. The undisturbed p99 was 13 to 120 ms, so only
large differences count. Cells are the main job's p99 in ms, and its refused operations. Each row includes those above it.

| Change | `compressible-pushes` | `mid-sized-pushes` | `listings` |
| --- | --- | --- | --- |
| None | 1,114; 0 | 2,458; 2,983 | 3,768; 5,080 |
| A queue at the gateway, narrowed by the runtime's scheduling delay | 1,098; 0 | 1,737; 120 | 260; 0 |
| A queue at each worker | 1,180; 0 | 2,228; 363 | |
| The kernel's run queue delay as a second signal | 598; 0 | 2,294; 0 | 1,573; 0 |
| Narrowing only while others are slow; large pushes always queue; a longer memory | 786; 0 | 2,621; 498 | 3,244; 581 |
| A narrow start, a charge for running requests, a bounded penalty; at 500 instead of 800 operations/s | 65; 0 | 63; 0 | 54; 0 |

The last row also includes the [pacing of row extents](chunked-rows.md), and its changes were not measured separately.

- **The runtime's delay does not see workers.** It was 20 to 250 µs while they took the cores, because a thread that waits
  for a core has no runnable goroutine yet.
- **The kernel's run queue delay was a harmful signal.** It was high whenever processes shared cores, busy or not. After a stall,
  400 sessions stayed in a queue of one slot for 5 s while the processors were idle. The idle time in `/proc/stat` replaced it.
- **The onset mattered most.** A flood that starts at full width queues seconds of work. The main job's sessions then have
  no pauses either, are classed as busy, and stay in the narrow queue.
- **A slow client hides.** A pause of 100 ms between an advertisement and its upload emptied the bucket, and 20 uploads
  started at once. Large pushes are known to be costly, so they no longer depend on the bucket.
- **The scheduler's penalty had no bound.** One slow request in a queue of one unit put its repository minutes behind, past
  the timeout. With a bound of 7.5 s, the sessions that `many-forks` had made busy still needed 6 s to leave the queue. It is now
  1 s, and repositories that stay busy have one share together.

A controller that compares latency with a baseline was not built. Without a signal for idle processors it would hold a
hot repository back on a slow disk, and it has no baseline if the busy client came first.

## Cost

On the same 2 vCPUs, one run each: `session` with 128 clients did 3,176 operations/s before and 3,394 after. `burst` did 536
and 538 forks/s. Its forks are a busy repository, so their p99 rose from 66 to 154 ms, while that of its clones fell from 57
to 41 ms and that of the parent's pushes from 51 to 31 ms.

Two versions slowed the main job itself. With Zipf traffic its hottest sessions are busy, and at its peak they were
throttled: in one of two runs, push p99 was 101 ms instead of 42. The queue now narrows only for more busy requests than one
and a half times the usual number of the others. Three alternating runs on 4 vCPUs then gave 9,098, 7,601 and 7,810
operations/s, against 9,187, 8,287 and 7,034 without a throttle. The other version waited 4 s before it declared overload if
busy repositories were queued. Forks always are, so `overload` had a push p99 of 6.5 s; two runs without that rule gave 3.2 s, on a much busier machine, and 242 ms.

## At half of the peak

On 4 vCPUs at 3,300 operations/s, tenants with few and costly requests still got the main job refused.

- **They raised the usual number of other requests,** by making those slow, and so were no flood. Requests that take three times
  as long as the others are now a flood in any number, and that number does not rise meanwhile.
- **One slot was too many** for requests of 100 ms. At its narrowest, the queue now pauses after each costly one.
- **A stall made 500 sessions busy,** and they then shared one slot with the tenant. The queue now keeps a slot for every four
  repositories that have only just become busy.
- **Content calls did their harm before they were detected.** They now always pass the queue, like large pushes. That alone took
  `many-file-commits` from a p99 of 1.9 s to 104 ms.
- **Overload was declared while the main job caught up.** A backlog may now last 5 s if busy repositories ask for a quarter of
  the slots, which the main job's forks did not in `overload`. That replaced 4,000 refusals by latency.
- **The finding "costly" then narrowed the queue for the main job's hottest sessions** at its peak: one run of two had a push
  p99 of 217 ms instead of 58. Up to the usual number, repositories that are not persistently busy now skip the queue. Three
  alternating runs gave 7,518, 6,740 and 8,456 operations/s with a push p99 of 50 to 63 ms, against 7,166, 7,125 and 7,500
  with 55 to 62 ms without a throttle.
- **Skipping requests raised the usual number,** and a run at 4,092 operations/s had p99s of 2 to 9 s beside `compressible-pushes`,
  `mid-sized-pushes` and `listings`, and 527 refusals beside `creation-storm`. They now count as its cause. The run below
  followed at a lower rate, so the gain of that change is not separated from that of the rate.

## Results

    go run ./bench neighbours --files 256 --commits 20 --warmup 3s --duration 4s --server-cpus CPUS --rate RATE

Three nodes with cgroups, one namespace, one run each, on a machine with a load average of 50 to 70. The ratio is the main
job's p99 beside the tenant divided by that without it. No worker died and no answer was wrong.

| Code, vCPUs, operations/s | Undisturbed p99, ms | Ratios |
| --- | --- | --- |
| Final, 4, 3,300 | 12 to 97 | `many-forks` 1.5, `creation-storm` 1.8, `idle-connections` 2.0, `compressible-pushes` 2.7, `shallow-clones` 3.8, `listings` 6.0, `mid-sized-pushes` 7.0, `mid-sized-actors` 162, `ref-churn` 39 with 4,917 refusals, `many-refs` 253 with 534 refusals |
| Final, 2, 700 | 16 to 186 | `long-ref-names` 0.3, `slow-raw-files` 0.7, `idle-feeds` 1.7, `hidden-haves` 3.1, `fork-chains` 5.1 |
| Before the last change, 4, 4,092 | 23 to 87 | `invalid-tokens` 0.8, `slow-small-pushes` 0.9, `huge-fetch-requests` 1.2, `token-storm` 1.2, `slow-large-pushes` 1.3, `pipelined-requests` 2.9, `abandoned-requests` 3.3, `restricted-forks` 3.6, `wide-commits` 3.7 |
| Before the last change, 2, 1,061 | 33 to 1,163 | No refusal beside the other eleven tenants. The machine was too busy for ratios |

The figure for `long-ref-names` says little: at 3,500 operations/s on 4 vCPUs, earlier versions had a p99 of 3 to 5 s beside it.

## What remains

`mid-sized-actors` has a ratio of 4.3 after a warm-up of 18 s, so its stall passes. The guess, for `many-refs` and `ref-churn` too,
is the checkpoint of many refs: it runs on every replica, at normal priority, after the request that a throttle could have
delayed. It was not profiled. A flood of cheap requests to many repositories still runs unthrottled for about its first second.
A client that spreads each repository over several gateways is never persistently busy, and no tenant does that yet.
