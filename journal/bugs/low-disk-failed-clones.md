# A gateway with a low disk failed large clones

Found by an independent model-run test of the [disk reservations](../design/disk-reservations.md), which had caused it. A node without a replica
cached every chunk of a clone until its end, and now stopped at 544 MiB free. With 800 MiB free, a clone of 400 MiB ended with `early EOF` after 30 s
of new plans, through every attempt. Release 0.5 served it, and failed only when the disk was at 0.

**Invariant:** sending a pack needs no space on the gateway's disk. After `chunkcache.ErrNoSpace`, a stream reads each missing chunk from its holders
into one buffer of 512 KiB. The transfer verifies the chunk, and the acquired cache file still keeps the original from expiring. Nothing is discarded.

Cost: such a stream has no readahead, and does not use cache peers, so its load goes to the holders. On a busy machine the clone took 19 s, and 25 s with release 0.5.

Test: `TestSend_needsNoSpaceInTheCache`.
