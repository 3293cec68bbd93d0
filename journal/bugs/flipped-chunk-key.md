# A flipped bit in a chunk's key deleted a pack on every replica

- **Found by** an independent model-run test of the core.
- **Symptom:** One bit flipped in `chunks.ordinal` on the owner. Snapshots copied the file, and the next pruning deleted the pack's bytes everywhere.
- **Cause:** Pruning selected chunks by two columns that no checksum covers.
- **Fix:** It selects them by row id, which each chunk's checksum covers, and compares that with the checksummed pack records.
- **Test:** `TestCheckpoint_keepsChunksWithDamagedKeyColumns`.
- **Cost:** A pruning decodes every pack record of the database.
