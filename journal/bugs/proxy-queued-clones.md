# Clones that waited for the proxy's transfer slots failed, and delayed pushes

- **Found by** comparing the node's stall timeout with the wait for a slot. No release had it.
- **Symptom:** Without a fault, 70 clones of 4 MB shared a link of 1.9 MB/s, which is how a batch with a large baseline looks on a fast one. One clone got 503
  after 140 s, and a push of 100 KiB took 68 s.
- **Cause:** A node ends a response that waits a minute for one of the 32 slots. The proxy noticed that when it got the slot, gave the slot back and queued again.
  The second interruption came after `--retry-timeout`. Large requests waited for the same slots.
- **Fix:** An interrupted response keeps its slot, and the interruption of a large transfer restarts the timeout, at most eight times. Requests have slots of their own.
  Waiting without a timeout on the node would have held its plans and reservations for the whole queue.
- **Result:** All 70 clones succeeded, and the push took 2 s. A fetch above 32 KiB still waits behind the clones.
- **Tests:** `TestProxy_keepsTheSlotOfAnInterruptedResponse`, `TestCall_waitToRetry_restartsTheTimeoutOfALargeTransfer` and `TestProxy_sendsALargeRequestWhileClonesHoldEverySlot`.
