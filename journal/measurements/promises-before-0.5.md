# An independent check of the promises before release 0.5

A tester who wrote none of the code recorded every request and response of 24 clients, with a recorder that shares no code with `test/faults` and is not in this repository.
The clients were git, git-lfs, smart HTTP and REST. 40% of their requests went through `gitfleet proxy`. The five nodes were processes on six shared cores, with `--cgroup=off`.
Each write had a unique message, so the final clones give its position, against which every read and response is checked.

| Run on 00d2867e9 | Faults | Operations | Violations |
|---|---|---|---|
| Single faults and outages | Kill, restart, pause, isolation, failed link, partition, killed workers, killed proxy, empty, old and corrupt disk, lost node with repair and return, full outage, rotation of the secret, overload, a kill during a backup | 82,183 | 0 |
| Loss of two disks | `force-recover` under load, return of a banned disk, full outage, restore of a backup and of two salvages | 11,116 | 0 |
| An older recorder, with merges, prunes, settings and resent pushes | Drain, two failures, partition, pause | 31,736 | 0 |
| Scripts | Forks that a restore links to their parent, and merges of LFS objects, each read after every disk was replaced | 30 checks | 0 |

The checker found all 16 violations that were planted in the first record.

| Promise | How it was checked |
|---|---|
| P1, P8 | Every acknowledged write is in a final clone that passes `git fsck`. Power loss was not tested |
| P2, Landing | A commit follows its expected parent and occurs once, a rejection has a winner, and two refs of an atomic push never differ |
| P3 | No read precedes an earlier acknowledgment or read. A listing has a new fork |
| P4, restricted forks | A fork is readable at once with fresh refs. Later and hidden commits get 404 by id |
| P5, Restore | A fork keeps its refs after its parent's purge. A restored repository has its id and tip |
| P6 | No refused request is applied. A burst of 18,000 forks and pushes got 2,675 refusals. Bursts of pushes alone got none |
| P7 | One owner only through P2. **The cgroup limit was not checked** |
| P10, rotation, proxy | During a single fault, requests through other nodes and the proxy succeed or get 429. Three copies return |
| Retries, Revocation, Expiry | A replay returns the first result. A revoked or derived token gets 401. No repository expires early |
| Ref feed, Audit | Feeds that reconnect equal the final history. A fork, deletion or restore has one record |
| LFS, Backup | Each acknowledged object is intact. A restore has every write from before the backup |
| `force-recover` | Only writes that the survivor had missed are dropped, and a salvage has all 8 of them |
| P9, Collection, clocks, TLS, S3 | **Not checked** |

Three earlier runs failed through errors of the checker. It took the 404 of an expired repository for an error, attributed a request that the next fault had interrupted to the previous one,
and missed that the replay of a write which `force-recover` had dropped applies it again.

A review of the newest changes found [two bugs in forks of skipped versions](../bugs/forks-of-skipped-versions.md), which no run under load reached. One is fixed, and one is a known issue.

After the last fix, the check was repeated on d173a7a4 with seed 31, beside a full test run, and found no violation. The fault harness also passed there, with seed 4201, 50 faults and 541,000 operations.
The benchmark of neighbours shows [a violation of P9](release-0.5.md#abandoned-requests), which is a known issue.
