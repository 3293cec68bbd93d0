# A namespace token filled the disks with records that nothing could free

- **Found by** an independent model-run test of known bugs.
- **Symptom:** Label changes put 407 MiB into each catalog. Other namespaces got 429, also after a revocation and a purge.
- **Cause:** The audit and idempotency records of namespace tokens had no limit, and their watermark was below that of pushes.
- **Invariant, fix and cost:** See [record limits](../design/record-limits.md).
- **The same mistake,** found by reading: no purge frees the events of a namespace either, and their limit of 4 GiB exceeded a small disk. Its default is now at most an eighth of the disk. A consumer that lags on a disk below 32 GiB loses its cursor earlier.
- **Tests:** `TestRecords_ofANamespaceLeaveALowDiskToOthers`, `TestConfig_chooseFeedMaxBytes_fitsTheDefaultToTheDisk`.
