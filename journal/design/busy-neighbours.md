# Where requests wait beside busy neighbours

## Problem

An LFS burst raised the p99 of a push to 197 ms. In the mixed scenario, racing writers won 57 times a second and waited up to 5 s. Neither had a known cause.

## Method

A patched node logged the stages of every request, with the caller of each wait in the limiter. Each load ran once on 12 vCPUs of a guest that ran nothing else.
The host withheld 11 to 101 vCPU seconds in each run, so these runs show causes and not gains.

## Causes and changes

| Load | Cause | Change | Test |
| --- | --- | --- | --- |
| Race | A burst beyond the repository's share waited for the bucket, at an eighth of a family's weight and behind the clones. The share went unused meanwhile. The slowest 1% of the race's requests waited 1 to 2 s there, against a median of 2 to 8 ms. A turn ends sooner, and four such turns release all writers as the next burst | The unused share serves those waiters | `TestLimiter_burstOfOneRepositoryIsServedAtItsShare` |
| LFS | No owner charges the first 10 MB of a download, as it does for a clone. So 1,000 downloads sent 10 GB without a limit. This was found by reading | All but the first megabyte is elastic | `TestLFS_downloadBeyondItsFirstMegabyteIsElastic` |
| LFS | A gateway learned a family only from an advertisement, so each fork had a family's share | Each content response names the family | `TestRequestContent_givesTheLimiterTheFamily` |
| LFS | With both changes, the p99 was still 139 ms, all from the first 4 s. The 1,000 new names used up the gateways' initial credit, and sessions that were new to a gateway queued behind them | Requests of one call, such as Git's, have a limit of their own | `TestLimiter_BeginClientRequest_burstOfNewLFSClientsDoesNotDelayGit` |

The missing family was the first guess for the LFS burst. It changes only how elastic work is divided, and cannot delay a small request.

**Dropped:** letting each request of a burst reserve its repository's share for up to 1 s. Under sustained overload, requests then timed out after 8 s instead of being refused on arrival.

## Results

These runs alternated on five vCPUs of a shared machine, with all changes together. **None was confirmed on a quiet machine or at full size.**

| `lfs-burst`, 3 nodes, 300 forks, 30 MB, 600 operations/s | Before | After |
| --- | --- | --- |
| Push p99 beside the downloads, ms | 73, 71, 90 | 23, 21, 27 |
| Slowest push, ms | 3,604, 3,047, 3,440 | 105, 38, 61 |
| All downloads, s | 6.3, 6.5, 5.8 | 7.7, 6.0, 5.2 |

| `mixed`, 4 nodes, 600 forks in 8 s, 600 operations/s | Before | After |
| --- | --- | --- |
| Longest wait for a win, s | 9.3, 8.5, 9.0 | 1.9, 10.4, 7.3 |
| Push p99, ms | 696, 786, 172 | 51, 614, 150 |
| Last clone, s | 16.7, 18.1, 17.8 | 8.6, 18.9, 18.3 |

**The second table shows no gain.** That load has two outcomes, and what selects the slow one is unknown. With two earlier pairs, three of five runs had the fast one after the change, and none of five before it.

## The limits that remain

| Target | Limit |
| --- | --- |
| 100 winners a second | The queue runs one cycle at a time, which is a fetch and a push of the loaded cluster. Beside 3,832 session operations a second, the medians of its requests were 1.5 ms for an advertisement, 4.6 for a listing or fetch and 7.9 for the push. A cycle has five, or about 20 ms, and the target allows 10. Only landing avoids the cycle |
| The parent's p99 of 50 ms | The limiter was not among the three longest stages of its slow requests, which waited for slots and replication like those of the sessions. The benchmark's one writer starts a push every 33 ms, so a slow push also delays the next ones |
| The last clone within 60 s | The benchmark starts the last fork at 60 s, so it cannot show this. The rest is the backlog of clones at the limiter's floor, whose increase raises the sessions' p99 |
| `restricted-forks`: 103 ms against 23 | Slow requests waited 21 ms for a slot, which a gateway limits when its goroutines wait for a CPU. The derivations in exclusive workers took up to 3 s each. They are bounded by their priority and not by the rate |
| `fork-storm`: 52 ms against 13 | The tenant made 860 forks and as many deletions a second. The p99 of a push was at most 21 ms in 11 of 16 half seconds, and 27 to 67 ms in the others. The cause of those is unknown, and the host withheld 101 vCPU seconds in that run |
| `fast-archives` | It did not repeat: the p99 was 17 ms. The window without the tenant was disturbed, so there is no ratio |

The sessions ran at 9,100 operations a second beside these tenants, which was two thirds of their peak.
