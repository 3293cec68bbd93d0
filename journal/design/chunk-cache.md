# Chunk cache

## Problem

Thousands of forks of one baseline are cloned through every node. The baseline's three
replicas must not send its bytes once per node, and losing a cache may cost only time.

## Design

A cached extent is one sparse file, filled in 512 KB chunks. A replica's own extent has the same
type (`chunkfile.File`), for which a miss is a verification and a fetch is a repair. Workers
read the files directly and ask the node only for chunks that they do not know to be loaded.
The alternatives below were rejected by reasoning, not built.

| Option | Outcome |
| --- | --- |
| A file per chunk | An index could not be mapped as one range |
| Evicting chunks by punching holes | A worker would read zeros. Whole files are unlinked instead, and workers recognize a new file by its inode |
| One cache peer per extent | Moves the hotspot to that peer. Chunks are striped over 16 rendezvous-hashed peers |
| One cache peer per chunk | A reader would connect to every node |
| Replicas as cache peers | A replica would send its stripes to every node |
| Prefetch on every fork | Most forks are cloned shallowly or not at all. Prefetch needs 8 calls in 30 s and skips extents above 256 MB |

In a unit test, 30 nodes read an extent at once and its
holder sends exactly its size. With at most two nodes that are not holders, they read
directly. In a larger cluster, an extent that only one node reads pays for a second hop.

## Failures found by testing

A property test that truncated cache files got zeros from a read: readahead stored a later
chunk, which extended the file over the lost ones. Every file is now longer than its
content, and each positional read checks the length afterwards.

Under the race detector, the handshakes of the 30-node test delayed the first connection to
a live holder beyond the transport's 1.2 s wait, and a read failed. Slow dials to cache peers
also diverted reads to the holder, which sent up to 2.4 times the extent. A miss now waits while
a first dial is in progress, at the cost of up to 5 s if that node is paused.

## Limits

- Files in use, and derived extents used within a minute, can exceed the size limit. An evicted
  file keeps its disk space for 15 s if a worker has it open, and until `Close` if mapped.
- A peer that exceeds a transport timeout is bypassed. On an overloaded machine with the race
  detector, the 30-node test failed in one of six runs: the holder sent 1.13 times the extent.
