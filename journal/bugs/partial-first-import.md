# A refused ref left a partial import

- **Found by** an independent model-run test of the command line.
- **Symptom:** A first import with one refused ref kept a repository with the other refs.
- **Cause:** Only a refresh pushed atomically, and the cleanup keeps a repository that has refs.
- **Fix:** Every import pushes atomically.
- **Test:** `TestImport_copiesSourceOrLeavesNoRepository`.
- **Cost:** None.
