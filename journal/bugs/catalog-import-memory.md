# A large catalog crashed the receiver of its snapshot

- **Found by** an independent model-run stress test.
- **Symptom:** A node panicked with "batch too large" at every start.
- **Cause:** The whole catalog was imported as one batch in memory.
- **Fix:** The rows are streamed into a table file, which Pebble ingests atomically.
- **Tests:** `TestReadExport_keepsNoRowsInMemory`.
- **Cost:** A temporary file for each snapshot.
