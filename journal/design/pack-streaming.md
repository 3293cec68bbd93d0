# Streaming pack plans

## Problem

A burst of depth-1 clones sends the same 5-10 MB thousands of times, in side-band frames
of 65,515 bytes, followed by a checksum of the whole pack.

## Options

CPU of the sending thread in ms for an 8 MB cached extent on a new loopback connection. Ranges
of three alternating runs (two for one cell) on a shared 32-vCPU KVM guest with BBR.

| | Fast receiver, other core | Receiver on the same core (both ends) | Slow receiver (computes MD5) |
| --- | --- | --- | --- |
| `pread`, SHA-1, 256 KB writes | 8.4-9.7 | 7.1-7.8 (10.1-11.8) | 8.6-8.9 |
| The same with a cached checksum (kept) | 3.5-4.4 | 1.3-1.8 (3.7-4.6) | 3.1-3.4 |
| `writev` from an existing mapping | 4.3-5.0 | 1.1-1.6 (2.7-4.1) | 2.7-3.0 |
| `sendfile` per frame, `TCP_CORK` | 7.3-8.2 | 1.8-2.0 (7.4-8.3) | 2.4-2.5 |
| `sendfile` per frame, `MSG_MORE` | 9.0-9.2 | 1.6-1.7 (7.0-8.0) | 2.5-2.9 |
| `sendfile` per frame, neither | 4.1-4.4 | 1.3-1.6 (7.6-9.4) | 2.3-2.8 |
| `sendfile` without frames | 3.1-3.3 | 1.1 (6.4-7.7) | 1.5-1.6 |

The cached checksum is the one large gain. The cache holds the hash state after the last
extent segment, so forks that append different inline objects share it if their object counts
are equal.

Wrong guess: `sendfile` would win. It was built (commit 2e357bc) and removed (commit
0bc8437). It saves under 1 ms with a slow receiver, costs up to 4 ms more with a fast one,
and the two ends together always used more CPU. The likely cause is that each frame becomes
its own packets and wake-ups. A mapping is about as fast as the copy, and would turn a disk
error into SIGBUS in the node.

Selecting Reno instead of BBR for the socket lowered the kept variant from 4.5 to 3.0-3.4 ms
(two runs). The choice is left to the operating system.

A 3 KB inline plan takes 2.5-2.6 µs and two allocations. The first stream of an 8 MB remote
extent takes 21-25 ms, including TLS handshakes. `go test -run '^$' -bench . ./internal/gateway/packstream`
times the inline plan and the kept variant.

## Hot packs in memory

Verifying every read and keeping a CRC for [resumption](derived-clones.md) made reading and checksums 40% of a
stream's CPU. A response of up to 128 MB is now copied to memory, already framed, at its eighth request.
Server CPU for one fork and its depth-1 clone in ms, three alternating runs on two vCPUs of a busy machine:

| Tip | From the file | From memory |
| --- | --- | --- |
| 5.6 MB | 8.0, 8.3, 8.2 | 5.5, 6.4, 6.8 |
| 100 MB | 68, 73, 70 | 53, 50, 56 |

It costs up to 256 MB of heap, until 30 s after the last use. One `sendfile` of a framed file was not tried,
because it would send bytes that no checksum has verified.

## One checksum for concurrent first clones

The checksum was cached only when a clone ended, so every clone that started earlier computed it too. Now the
first one hashes as it sends. A later one takes the cached state at its end; if the first is slower, one stream
reads the pack again for all that wait. Six simultaneous full clones of 1.7 GB through one node, alternating
runs on two vCPUs of a busy machine, cost the nodes 11.5, 12.9 and 11.5 CPU seconds before, and 8.8, 7.3 and 7.8 after.

## Hot packs in the page cache

The copy in memory broke the rule that no pack is buffered, in the one process without a hard cap. A hot response is now
a framed file in the chunk cache, written in the background. Verifying it on every send would bring back the cost that
the copy had removed, so each 256 KiB is verified at most once a second, and again whenever the file's change time moves.
The CRC up to each 256 KiB is kept, so a response that meets damage continues from its plan.

`bench burst --forks 600 --clients 8`, a 5.6 MB tip, three nodes on two vCPUs of a busy machine, and the client on a
third. Server CPU per operation in ms, alternating runs:

| | From the heap | From the file |
| --- | --- | --- |
| Plain, `sendfile` | 3.68, 4.08, 4.38 | 3.38, 3.51, 3.79 |
| TLS, verified `pread` (not kept) | 5.05, 4.93 | 5.36, 5.84 |
| TLS, from a mapping | 5.17, 5.91, 5.69 | 5.45, 5.23, 4.52 |

On loopback `sendfile` moves work to the receiver, which copies from cold pages: the client's CPU rose from 2.0-2.3 to
2.4-2.5 ms, and with the client as the bottleneck, throughput fell from 311, 361 and 314 to 281, 307 and 309 operations/s.
A network card reads those pages itself; that was not measured. With TLS the mapped pages count in the node's resident
set, but the kernel can reclaim them.
