# A transient disk error gave a push 500

- **Found by** an independent model-run test of disk faults. `EIO` in every seventh `openat` of a node and its workers reproduced it in 18 of 405 pushes.
- **Cause:** A worker's file errors had no code. So the outcome was unknown, although a worker commits nothing.
- **Fix:** Errors and shortages of the disk and of descriptors are `unavailable`. The same fault then gave no 500, and one 503 in 375 pushes.
- **Test:** `TestHost_RunCall_makesDiskErrorsRetryable`.
