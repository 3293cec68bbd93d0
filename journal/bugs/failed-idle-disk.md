# A failed disk went unnoticed without writes

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Reads answered 500 while the node was ready.
- **Cause:** The disk probe took every error for progress.
- **Fix:** It repeats after any error except a shortage of space, memory or descriptors, so a lasting failure counts as a stall.
- **Tests:** `TestDiskProbe_lastingErrorIsAStall`.
- **Cost:** None.
