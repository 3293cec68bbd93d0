# Faults of a store that a backup command did not survive or report

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `delete` could not free a full disk | Its lock had a body, and a failed write left its temporary file | Locks are empty, and `durable.WriteFile` removes the file | `TestDelete_needsNoSpaceAndLeavesNoLockAfterACancellation`, `TestDirectory_Put_leavesNoFileAfterAFailure` |
| Ctrl-C left a lock for 5 minutes | A failed request was taken as not applied | The lock is released then too | The first of those |
| One truncated S3 listing ended a command | The SDK does not repeat a request whose status was 200 | The page is requested again | `TestS3_List_repeatsATruncatedPage` |
| `list` of a mistyped store exited with 0 | It only printed a note | It exits with 1 | `TestList_failsForAMissingStore` |
