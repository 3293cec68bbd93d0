# Caches of open files used every descriptor

- **Found by** an independent model-run test with `RLIMIT_NOFILE` at 384.
- **Symptom:** A node that served no client logged `too many open files` 223 times while 900 packs were pushed and fetched.
- **Cause:** The file store kept up to 8,192 files open and the chunk cache 4,096, whatever the limit.
- **Fix:** Each keeps at most an eighth of the limit. The same load then peaked at 97 descriptors.
- **Tests:** `TestAcquire_readsMoreExtentsThanTheDescriptorLimit`, `TestCache_evictsFilesBelowTheDescriptorLimit`.
- **Cost:** Below a limit of 65,536, files are reopened more often, and below 32,768 the chunk cache holds fewer. Not measured.
