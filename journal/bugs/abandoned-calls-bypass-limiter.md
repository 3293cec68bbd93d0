# Abandoned requests paid for long calls that the limiter had not granted

**Found by** `bench neighbours`. An independent model-run test of the limits found the cause.

**How it showed.** 100 clients requested an archive, reset the connection after 100 ms and repeated that. The owner started 34 workers a second, and other clients were slowed or refused.

**Cause.** Four things went unpaid. Each request earned 1 ms of credit, also if it needed a long call and was abandoned. 5 ms of a repository's credit admitted a call of any cost.
A waiter that was canceled cleared its family's deficit. And nobody paid for replacing the worker that a cancellation kills.

**Invariant.** A long call is paid for by the credit of requests that needed none, or by the limiter's rate.

**Fix.** A request gives up its credit before it waits for an exclusive worker. A repository's credit first repays its earlier long calls. A canceled wait keeps the unpaid part of the deficit.
A killed worker costs 20 ms. I did not measure the four separately on a cluster.

| One run each: three nodes and 800 operations a second of another namespace, on four cores of a busy machine | Before | After |
|---|---|---|
| Added CPUs of the owner's workers; granted by the limiter | 0.76; 0.05 | 0.12; 0.06 |
| Worker starts a second | 34 | 0.2 |
| Median p99 of the other namespace, alone and beside the clients | 16 and 156 ms | 14 and 27 ms |

Neither run had the refusals of the first report, which needed 4,500 operations a second on eight cores.

**Tests.** `limiter.TestLimiter_abandonedRequestsPayForNoLongCall`, `limiter.TestLimiter_canceledWaitKeepsTheDeficit` and `limiter.TestLimiter_littleCreditAdmitsNoSecondCostlyCall`.

**Cost.** On a loaded node, a repository that has had a call beyond its credit waits with its family for the next one. Clients whose timeout is shorter than that wait get no call at all.

**Open.** Each abandoned request can still close a stream between two nodes. That caused about 120 TLS handshakes a second in both runs, which nobody is charged for.
