# A slow reader held a worker once the buffers were full

- **Found by** a review of the [design for slow clients](../design/slow-peers.md).
- **Cause:** What fits in no buffer was read from the worker at the client's speed, for up to an hour. That takes gigabytes of unread responses, or a gateway with under 2 GiB free.
- **Fix:** The router closes a response whose reader has fallen 10 s behind 4 MiB/s. The next read repeats the request at the end of the worker's queue, and skips and verifies the bytes that were read.
  The worker returns the ids that the revisions resolved to, so a push in between does not matter. A response without them, from an older owner, is never closed.
- **Tests:** `TestResumingBody_*` and `TestContent_pinnedQueryRepeatsTheResponseAfterAPush`. They replace an expected failure of `RelayResponse`, whose body could not be repeated.
- **Result:** On a node with a 2,000 MiB disk, three clients read an archive, a file and a diff at 100 KB/s for 45 s, during which their branches moved. Another namespace's archive took 42 s before the fix, and 7 s after it. All bytes were equal.
- **Cost:** Each repetition computes the prefix again while the client waits. To bound that share, the tolerated lag grows to four times the duration of the last skip.
  Such a download now fails if its repository, its commit or its token's permission is removed meanwhile.
