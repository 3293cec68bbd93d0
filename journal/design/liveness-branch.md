# Independent check of commit 963a109

The liveness check requires each permanent repository to accept a 1 MiB push through each ready node within a minute, while a fault
is in force. Commit 963a109 moved those pushes from the load's branches to a branch of their own, after a check had taken 44 s.
This review is by someone who did not write it.

## Was the test wrong, or the system?

The test. A push names the value that was advertised to it, and P2 requires its rejection if any other push to that ref commits in
between. Nothing promises that a slow writer ever wins against fast ones, so the old check could fail on a correct system, and
more often the slower the machine.

Two checks under `hung-workers`, with five nodes on three cores of a busy machine, in one run each:

| Branch of the large pushes | Pushes | Attempts | Rejected as stale | Other failures | Most attempts | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Of the load | 60 | 147 | 87 | 0 | 5 | 3.5 s |
| Their own | 60 | 127 | 67 | 0 | 4 | 3.3 s |

Every repeated attempt was a correct rejection. The 44 s did not recur, and the record of that run was not available, so its cause
rests on the commit message. On their own branch the pushes still race each other, but each race has a winner that then stops, so
the number of nodes bounds the stale attempts.

## Is the replacement as strict?

For writes, yes. Timeout, size, repositories and nodes are unchanged, a rejection still does not count, the checker and the audit
cover the new ref, and the load still sends large pushes to its busy branches. A server that never finds enough copies of a large
pack fails the check.

For reads, no. The load fetches only its own branches, so nobody read these packs until the audit, after the fault had ended. The
check now also fetches each of them through the same node within the same minute, and verifies the pack. That is stricter than the
original, which left the fetch to chance. It passed under `hung-workers`, `low-disk-space`, `blocked-port` and `link-down` in 2.2 to 4.6 s.
