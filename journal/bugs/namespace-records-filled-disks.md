# A namespace token filled the disks with records that nothing could free

- **Found by** an independent model-run test of known bugs.
- **Symptom:** Label changes put 407 MiB into each catalog. Other namespaces got 429, also after a revocation and a purge.
- **Cause:** The audit and idempotency records of namespace tokens had no limit, and their watermark was below that of pushes.
- **Invariant, fix and cost:** See [record limits](../design/record-limits.md).
- **Test:** `TestRecords_ofANamespaceLeaveALowDiskToOthers`.
