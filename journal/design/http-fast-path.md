# The HTTP fast path

d94d242 replaced it by [one server for plain and TLS connections](http-server.md).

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

## Bare descriptors

Connections were still a third of a node's CPU. `net.Conn` cost each one a `getsockname`, a `setsockopt`, two
`epoll_ctl`, a timer, and a failed read before every request. A failed `accept` is expensive too, because the kernel
allocates the socket first. The fast path now has an epoll instance of its own, nested in the runtime's.

| Change | Gain by itself |
| --- | --- |
| Bare descriptors; the 401 is answered by the acceptor; no `http.Request` (b67593c) | About 6% of the cluster's CPU. Server CPU divided by the generator's fell from 2.31-2.45 to 2.19-2.32 |
| The response that ends a command closes the connection, and shares a packet with the FIN (55bd7c2) | Not separable from noise by that method. Both changes together took a tenth off the node's share of the profile |
| `TCP_QUICKACK` off until a read has to wait | 0.8%, [time-sliced](../measurements/main-job.md#method), which is within the error. Kept because it saves a packet a connection, and packets dominate [on real machines](../measurements/real-machines.md) |
| Closing with a reset after the client's FIN | Not built: a client that half-closes could lose its response |

Wrong guess: an event meant for an earlier user of a descriptor would cost only one failed read. A stale
`EPOLLRDHUP` stuck to the new connection, and the poller spun on it after 56,000 connections of a stress test.
Events now carry a generation.

## Costs

There are a second HTTP parser and a poller to maintain, and their handlers are not canceled when the client
leaves. TLS connections use neither: they are handed to net/http after their first read.
