# The catalog ended a node that had no free descriptor

- **Found by** a review after an independent model-run test exhausted a limit of 384 descriptors. Only a unit test shows it: a loaded node survived 8 s without a free descriptor.
- **Cause:** Pebble ends the process if it cannot create its next log file. The [repetition on a full disk](catalog-write-on-full-disk.md) covered neither `EMFILE` nor the opening of a table.
- **Fix:** It does.
- **Test:** `TestShard_outlastsDescriptorExhaustion`.
- **Cost:** The catalog waits until a descriptor is free.
