# A slow reader holds a worker once the buffers are full

- **Found by** a review of the [design for slow clients](slow-peers.md).
- **Cause:** What fits in no buffer is read from the worker at the client's speed. That takes gigabytes of unread responses, or a gateway with under 2 GiB free.
- **Open.** No fix was built. Without space for the bytes, releasing the worker means ending the response or computing it again. The router can resume one, but it regenerates the whole prefix and fails if the branch has moved. A fix needs responses that are pinned to a commit and can start at an offset. Otherwise downloads that succeed today would fail.
- **Test:** `TestReservation_RelayResponse_releasesWorkerOfSlowClientIfBuffersAreFull` is an expected failure.
