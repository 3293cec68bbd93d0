# Audit records could fill a disk, hide a parameter and hold a token

An independent model-run test of the stored audit records found these on three processes. Each change had exactly one record:
34,615 of 34,615 under kills, pauses and lost disks, and two followers received each once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One namespace token took 800 MiB disks down to 157 MiB in 42 s, with 23,430 `PATCH` requests | A setting, a restore and a new token had needed no space, so they had no watermark | They are refused below 256 MiB. At the 512 MiB of pushes, a disk full of packs would also refuse the renewal of a TTL | `TestAuditedChanges_leaveDiskSpaceForDeletions` |
| A page of 1,000 such records then got 429 | It had 12 MB, and a gateway on a full disk buffers only in memory | A page ends at 512 KiB of paths and bodies | `TestBlockedLogOutput_refusesNoChange` |
| The record of a purge lacked `purge=true` | 9,000 `&` before it are a valid query, and the path is truncated | Empty elements are omitted | `TestAuditRecordHasTheWholeQueryAndNoToken` |
| `token_label` had the admin token, if that was given as the label | Only the path and the body were redacted | The label is too. A repository's name is not: listings show it anyway | The same |
| `refused` preceded `started` | They went to random shards within one millisecond | The request id selects the first shard to try | `TestAuditRecordsOfAClusterOperationAreInOrder` |

**Open.** A `write` token can still fill the disks down to the watermarks, and no deletion frees that space for 72 hours
(`TestAuditRecordsOfOneTokenAreBounded`). Removing records would let it erase evidence, so the fix is to refuse its changes, which needs a quota for each namespace.
