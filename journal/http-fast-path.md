# The HTTP fast path

## Problem

A git command opens a connection for about three small requests. At a17909d an operation of the main job
cost 605 µs on 8 vCPUs and 502 µs on 3, against a budget of 400. In a node's profile, net/http's own work
(goroutine starts, stack growth, header maps) was about a fifth, and the lookup of revoked tokens 2.6%.

## Options

| Option | Outcome |
| --- | --- |
| fasthttp | Not tried. It does not cancel a request when the client disconnects, and large pushes and the event feed need net/http anyway |
| **A small server in front of net/http** (de639e2) | Chosen. It reuses goroutines, buffers and requests, and hands a connection to net/http at the first request that it does not support |
| **Skip the revocation lookup in a shard without revocations** (8769ebc) | Kept, because it is one flag |

## Measurements

Each change was removed by itself from 1ef97b1. The variants ran side by side, each with three nodes on
3 vCPUs, and moved to other vCPUs for each run: `session --sessions 300 --warmup 2s --duration 9s`. The
host took CPU time from the guest, so compare only within a column. Cells are server CPU per operation in µs.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Both changes | 540 | 649 | 588 |
| Without the fast path | 623 | 769 | 698 |
| Always looking up revocations | 540 | 668 | 593 |
| Both, with `TCP_DEFER_ACCEPT` on and `TCP_QUICKACK` off on the listener | 534 | 659 | 596 |

The fast path saves 13 to 16% of the cluster's CPU. Skipping the lookup saves 0 to 3%, which these runs
cannot tell from noise. The socket options were expected to save a wake-up and some packets on each
connection. They gained nothing and were not committed.

## Costs

There is a second HTTP parser to maintain, and its handlers are not canceled when the client leaves. TLS
connections do not use it.
