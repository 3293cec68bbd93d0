# Faults at load on nine machines

**Question.** Processes on one machine share a disk and a page cache, and a killed one closes its connections. What do clients see when every machine loses power,
when a machine that owns about 200,000 repositories vanishes, and when a zone is cut off? Nine servers are the fewest on which each of three zones
can spread the replicas of a lost machine over two others.

**Answer.** No answer was wrong and no acknowledged push was lost. No command failed through proxies, not even in the power loss. **The repair took five times too long, and the limits on latency were missed.**

## Method

Nine servers in three zones and four generators were virtual machines with 8 vCPUs, running 203d91f10 with default settings and client TLS. Their packets pass through a tunnel on their own cores, and an idle round trip
takes 3 ms. Two generators used plain git with `--check-readiness`, and two used four proxies each. Each fault happened once.

## A power loss on all servers

The servers dropped their unsynced writes at 8,000 operations/s from 12,000 sessions, and restarted within a second. They had `--cgroup=off`, so that the fault reached the workers.

| | Plain git | Through proxies |
|---|--:|--:|
| Wrong answers, including the final check of every session's last push | 0 | 0 |
| Failed operations | 8,825, while the nodes were down | 0 |
| Slowest completed operation | 5.3 s | 5.6 s |

Requests completed again 2 to 3 s after the loss. A few plain requests waited for their client's timeout, because nothing resets a connection on which the client only waits.

## A burst, a lost machine and a lost zone

1.7 million written forks were created first, at 5,000 a second. Each server then owned about 200,000 repositories and held 590,000 replicas in 12 GB. 80,000 sessions offered 10,000 operations/s, which
for each server is the user's peak on 100 machines. The latencies are from one generator of each kind: the median and the highest of each second's p99.

| Phase | Plain git, ms | Through proxies, ms | Failed or refused: plain; proxies |
|---|--:|--:|--:|
| The first 40 s, just after the setup | 261; 2,000 | 82; 430 | 0; 0 |
| 10,000 forks and depth-1 clones through proxies, in 56 s | 137; 1,920 | 65; 283 | 0; 0 |
| The 10 s after that | 69; 130 | 34; 43 | 0; 0 |
| One machine destroyed, 35 s | 115; 1,290 | 67; 2,820 | 2,878, by its connections' timeouts; 0 |
| Its repair, 175 s | 266; 696 | 137; 655 | 0; 0 |
| The rest of its zone cut off, 35 s | Stalled | 174; 3,600 | See below; 0 |
| The 25 s after that | 414; 9,830 | 201; 12,200 | See below; 0 |

The control's p99 over the whole run was 283 ms. The burst had no refusal, and the p99 of its parent's pushes was **639 ms.** A server used 2.5 cores in the first phase, or 2.3 ms for an operation.

**The repair copied about 1,800 replicas a second, against a target of 10,000.** It had done 54% after 175 s. Only the two other nodes of the zone may receive, and their hosts withheld 29 and 48% of their CPU time.
They wrote 23 to 45 MB/s, with disks that were busy a third of the time. Up to 63% was withheld from other servers, and slow nodes gave up their leaderships again and again.

**The plain generators stalled during the cut because of their own health checks.** Those took 10 s to drop a silent machine, where the shipped HAProxy configuration needs about 2. By then all 4,000 clients
of a generator waited for the two machines, until their timeout of 30 s. Each generator then dropped 35,000 overdue requests and sent its backlog at once, of which 18,000 were refused. That burst, the end of the
grace period and the end of the cut fell within 5 s, so the run does not show which of them delayed the proxies' requests by up to 14 s. The checks now time out after 1 s.

## What the large run should change

- Wait a minute after the setup, whose checkpoints set the first phase's tail.
- Keep the three events above apart.
- With 33 nodes in a zone, a repair has more receivers. Its rate there is still unknown.
