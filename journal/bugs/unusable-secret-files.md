# A damaged secret file became a new secret

- **Found by** an independent model-run test of the operator's tools.
- **Symptom:** A file of zero bytes, or a rotated file saved as UTF-16, was accepted whole as one secret.
- **Cause:** Every file without the version field counts as a plain secret.
- **Fix:** Both are refused with their cause.
- **Test:** `TestReadFile_refusesZeroBytesAndUTF16`.
- **Cost:** None.
