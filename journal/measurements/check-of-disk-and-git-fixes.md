# An independent check of the disk, Git and client fixes of release 0.6

A model that wrote none of them ran real nodes on tmpfs disks, on a busy machine. Each case ran once, unless it says otherwise.

## What broke

Both were regressions, and their scripts hold in three runs after the fix: [clones through a gateway with a low disk](../bugs/low-disk-failed-clones.md), and
[restores, prunes and namespace deletions at the record limit](../bugs/record-limit-refused-restores.md).

## What held

| Case | Result |
| --- | --- |
| One of three replicas with 600, 100 and 0 MiB free | All 824 pushes and 824 forks succeeded, and so did the later restores |
| Archives beside cancelled requests for the same build | All were complete |
| Clones of 400 MiB with `--cache-bytes=16MiB` and 400 to 800 MiB free, after the fix | All succeeded |
| 13,000 deletions and purges of an empty namespace | No stored bytes |
| 2,700 random steps in restricted forks: edits, reverts, guessed hidden blobs, prunes, purges of parents, 72 further forks | Every checked clone passed `fsck`, and no hidden object was served |
| 400 random histories with tied or skewed commit times | Every merge base and all 367 merged trees were git's. 33 merges that git accepts were refused |
| Python: nested `fork()` beside threads, 150 attempts to cancel, a paused node | No swapped response or lost cancellation. A collection left the paused node after 40 s |
| Ten forms of a pasted remote | None reached a namesake. The remote of an unconfigured node of the same cluster is refused too |
| Four earlier scripts with nginx | They hold |

Not tried: certificates, haproxy, batch packs under concurrent pushes, the user's peak rates, and disks of different sizes.

## Changed tests

- `fillDisk` is stricter, because it no longer excuses an early end of a restore window.
- `TestAuditRecordsOfARepositoryAreBounded` checks the new limit with the same tolerance, and also a second shard.
- `TestAuditedChanges_leaveDiskSpaceForDeletions` now expects a restore to succeed, which left the watermark of restores untested. `TestRestore_leavesDiskSpaceForDeletions` covers it.
- `TestSpool_stopsBeforeItsNodeRefusesWrites` assumed an allowance of 32 MiB. Its two replacements keep each assertion.
