# Two flipped bits passed verification and stopped checkpoints

- **Found by** an independent model-run test of the core.
- **Symptom:** After a flip in SQLite's write version or in the row id of the newest event, every checkpoint failed, and each repair copied the same file.
- **Cause:** `Verify` only reads, and neither value matters for reading.
- **Fix:** It checks both.
- **Test:** `TestVerify_acceptsNoFlippedBitThatBreaksACheckpoint`.
- **Cost:** None measured.
