# Flaky tests

## Problem

CI runs the tests once, and one run failed in `TestCall_hidesWorkerDeathsUpToLimit`, which had passed before.

## Method

Every test was read for races and timing assumptions, and then run under stress:

- unit packages with `-shuffle`, with `-race`, and with `GOMAXPROCS` 1, 2 and 32, six at a time on four cores;
- the end-to-end packages on two cores, beside the unit packages, and with `-race`;
- the end-to-end packages with stalls of the disk:

      strace -f -qq --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync \
        -e inject=fsync,fdatasync:delay_enter=2500ms:when=9+60 ./operations.test

## Findings

| Symptom | Cause | Fix |
| --- | --- | --- |
| The crash counter was one short in 8 of 360 runs. | The first guess was that the counter is incremented later, so the test should wait. It would have waited forever: the caller stopped the dead worker before the reaper looked, and the exit counted as requested. | The product. 0 of 1,200 runs fail. |
| A worker was killed for memory in 6 of 9 runs. | Large loads had no byte budget; see [worker-pool.md](worker-pool.md). | The product. |
| None; found by reading. Sixteen clients that close early then hung a gateway after 56,000 connections. | The hang-up event of a closed connection reached the next one with its descriptor, and the poller spun. | The product. 570,000 connections pass. |
| A read of a damaged extent succeeded in 1 of 9 runs. | A background copy finished before the test damaged the original. | The test damages first. |
| The fan-out test of the chunk cache failed 1 of 9 runs, and 4 of 6 with `-race`. | Thirty nodes in one process starved each other with TLS handshakes, so peers timed out. | Ten readers, and one more chunk is allowed for each counted timeout. |
| `TestForceRecover_restoresDroppedPins` could not find a fork that it had made. It passed 88 runs on loaded cores, and failed 2 of 27 with every seventh sync delayed by 20 to 120 ms. | The test killed the owner as the survivor, and assumed that it had stored every acknowledged entry. Two followers are a quorum, so the owner had not always written the last one, and the forced recovery rightly dropped it. | The test first makes a write with one follower paused. |
| `TestDatabase_shrinksOnceItsPinsAreGone` left 36 MB on two replicas in CI, and in 3 of 3 concurrent runs. | The forks were deleted during a checkpoint, which then kept exactly its 16 newest versions. The compaction and the later pushes went to the journal, and the decision to prune ignored the journal. | The product: versions that the journal supersedes count as unused. |
| Nodes of two benchmark tests got SIGTERM at the same moment. | A third test ended a thread whose priority it had lowered. That thread had started the nodes, and the parent-death signal follows the thread. | A process is started and awaited on a locked thread. |
| The CPU meter counted nothing for a new process. | Its clock was still 0, which meant unreadable. | A readable clock counts as at least 1 ns. |
| The request log named another owner than the test expected. | The first election had chosen a follower, and the planner moved the leadership during the test. | Test clusters start balanced. |
| The mixed scenario reported three of its four clones. | Without a warm-up, the first clone could finish before the window opened. | The heavy work waits for the window. |
| `TestService_StopIfDuplicate_findsProcessAtItsAdvertisedAddress` failed in 3 and `TestService_DiscoverMap_givesTheMapToAnEmptySeed` in 2 of 97 runs on overloaded cores, each time with `-race`. | Each made one call on a new connection, and the TLS handshake exceeded the timeout of about 1 s. A node repeats these calls in its next round. | Both connect before the call that they check. So does `TestClient_Initialize_changesNothingIfTooManyNodesOrAllSeedsAreAbsent`, which exceeded its timeout in 1 of 100 runs. |
| `TestCache_holderSendsEachByteOnceToAllNodes` counted too many bytes in 2 of 33 runs on overloaded cores, each time with `-race`. | During the burst of handshakes, connections timed out. A chunk that is sent again after a timeout of the holder is not always a counted failure of a peer. | The nodes connect one at a time before the reads. Under equal load, peers timed out in 28 of 112 reads of an extent before and in 0 of 71 after. With 24 copies of the test on 9 cores, 1 of 18 runs still fails (6 of 44 before). |
| None; found by reading. | In-process clusters shared one secret, so a reused ephemeral port could connect two tests. | A secret for each cluster. |
| None; found by reading. | An fsync of 1.5 s moves a leader, and the Raft tests assume that only they do. | Their logs are on tmpfs. |
| None; found by reading. | Tags and notes of the differential test had the current time, so its object ids varied. | Fixed dates, and one pack thread. |

With the injected stalls, `test/product`, `test/operations` and `test/largepush` passed. One large push of a
benchmark's test was refused after repeated changes of leader. CI now runs one package at a time and at most
eight tests in parallel, so that the tests do not stall each other's disk.

## Starved cores

Ten copies of the transport's tests shared one core, and six copies of the chunk cache's fan-out test another, all with `-race`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `TestCall_concurrentCallsInBothDirectionsGetTheirOwnResponses` failed 7 of 10 runs. | Its first calls also opened the connections, and a call waits only 1.2 s for a handshake. | It connects first. |
| `TestCache_holderSendsEachByteOnceToAllNodes` failed 2 of 10 runs. | Eleven nodes on a sixth of a core miss the timeouts of pings and handshakes, so both the peer and the holder are unavailable. | None. The guess that the concurrent chunks cause it was wrong: with one chunk at a time, 6 of 25 runs failed. |
| `TestDoHTTP_endsIfAFirewallBlocksOnlyTheDialsOfOnePair` failed at least 6 of 10 runs. | Its last request gets no relayed connection, probably because two handshakes exceed `relayTimeout` on a tenth of a core. | None. A repetition of the request would weaken the test. |

Two copies of the tests of `bench` then shared two cores, with 16 parallel tests each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `TestLanding_landsEveryCommitAtItsFirstAttempt` and `TestFleet_reportsThreeWindows` each reported a window of 0.0 s once. | The duration started before the first reading of the CPU meter, which scans `/proc`. The load had ended when the window opened. | The benchmark: without a warm-up, the clients start after that reading. |
| The open loop of `TestScenarios_runOnGitfleetAndThePeer` reported unsent requests once. | The peer did not serve 50 requests a second, so arrivals waited more than 10 s. | The report was right. The tests first ignored unsent requests, which could displace real errors from the report's bounded list. They now raise `maxArrivalDelay`, and require every request to succeed. |

## Stalled threads

CI failed three tests with the race detector: one of the transport, `TestFetchSnapshot_installsTheVersionsOfItsCatalog` and
`TestPush_copyIsRecognizedBeyondTheCachedHistory`. The messages of the last two were lost, so their cause in that run is inferred.

An even lack of CPU time reproduced nothing: 18 runs of the first and 10 of each other one passed with about nine copies on three cores. The failure detectors count ticks,
and starve with the rest. A stall of one thread does reproduce it, because the other threads go on ticking:

    strace -f -qq --seccomp-bpf -o /dev/null -e trace=futex -e inject=futex:delay_enter=3500ms:when=200+900 ./owner.test

| Fault | Symptom | Fix |
| --- | --- | --- |
| The process stops for 4 s | `write: connection reset by peer` in 3 of 3 runs | [The product](../bugs/slow-reader-disconnected.md) |
| One thread stalls, or a sync takes 2 s | `leadership of shard 1 in term 2 ended`, in both tests of the owner | `multiraft.Config.MinResignationTimeout` |
| One thread stalls | `TLS handshake: context deadline exceeded` | `transport.Config.MinTimeout` |
| The threads of a starting worker stall for 2 s | `killed a worker that made no progress` | None. It was seen only under `strace` |

The nodes were right to give up in the last three cases, but those tests are not about failure detection. The options were:

- A retry in each test. Several tests had one for their first dial. It covers only the call that has failed before, and hides real errors.
- Slower ticks. They also delay elections and retries, and so every test.
- **A lower bound of the timeouts, which fixtures set to two minutes.** A closed network still fails its calls at once. Tests of silence, of relays around it,
  and of Raft itself keep the real timeouts, as do all tests with node processes. Four tests that wait for a timeout as a means get 10 s.

The concurrent packages except `worker/actor`, `worker/repodb` and `gateway/packstream` then ran with the race detector, 14 at a time on three cores, while random threads were stopped for 3 s and whole processes for 4 s.
One assertion failed: the connection probe took a handshake that had been queued for 300 ms as overload, and passed an unreachable node. `MinTimeout` now extends that delay and the probe's timeout too.
The process of `gateway/admission` ended without a message, probably because of the injected `ptrace` stops.

The two open failures on starved cores are gone: the firewall test passed 10 of 10 runs on one core, and the fan-out test 6 of 6.

## Tests that slowed each other

With the race detector, `internal/shard/owner` took 8 minutes in CI. Tests that take 2 to 10 s alone took 116 to 196 s beside the others on loaded cores,
which is the range of their 2-minute timeouts. In that state [the node killed its workers](../bugs/slow-node-kills-worker.md).

| Suspect | Evidence | Change |
| --- | --- | --- |
| All nodes of the process share one limiter | One of four running tests waited there in a goroutine dump. It can also refuse a request because of another test's load | The package's limiter has 4,096 CPUs |
| Exclusive workers run below the priority of every other test | Beside busy loops, one test took 101 s instead of 12 | The fixture sets `worker.Config.KeepsPriority` |
| `gittest.PackBuilder` took its deflaters from a `sync.Pool`, which drops a quarter of its items under the race detector | 69% of the CPU samples were outside Go code. Each new deflater allocates a megabyte | A free list. The packs are the same |

The first two changes remove ways to fail, but gained no measurable time: the package took 122 s before and 128 s after, under different loads.
The third was the cause. Five of the slowest tests together took 45 s of CPU time before it and 16 s after, in one run each.

## Status 429 in the fault harness

During a partial failure, a healthy node may refuse a request for overload, and must fail no other. The harness exempted Git's 429 but not that of LFS.
Exempting every 429 would have hidden faults, because LFS also gives that status to unavailable shards and unknown outcomes.
Its error body now has the `reason`, and only `overloaded` is exempt.

## The four tests that failed rarely in 06eae7c

The three tests of `placement` and the chunk cache's fan-out test of the first table each passed 15 of 15 runs with `MinTimeout` and the race detector,
on six cores that two packages with clusters shared.

## A review of the loosened tests

Someone who had written none of these changes compared each with the test before it.

| Change | Verdict |
| --- | --- |
| The fleet and mixed benchmarks' tests had 64 and 48 shards | Weaker: they no longer ran the default of 8,192. Restored; 3 of 3 runs passed on four shared cores |
| The batch example's test had 4 tasks | Weaker: no two tasks shared a commit. It has 6 again |
| A relay test waited 60 s for a handler | Weaker. It waits 30 s again; the whole test took 9 s |
| `maxArrivalDelay` is an hour in the tests of `bench` | Kept. The limit measured the machine and stock git. Every request is now sent and must succeed |
| The fault harness excuses an LFS 429 | Kept. It needs the reason `overloaded`, for which Git requests were excused already |
| It excuses a repeated probe | Kept. The checker requires another probe of the same commit, and reports a violation otherwise |
| The proxies' test excuses a 504 | Kept. It covers only a REST commit whose repetition got 409, and the checker still bounds its effect |
| Two tests write once before a kill | Kept, and [the cause is confirmed](../bugs/kill-before-commit-of-demotion.md) |

When rolling upgrades moved to release 0.5, the tests of gates for release 0.4 were rightly deleted. But landings, first pushes, restores and several reads then ran in no
mixed cluster, and the list of formats to refuse before the rise was empty. `TestScenario_requestsWorkBetweenBothReleases` and
`TestUpgrade_storesAPublishedAuditReservationOnlyFromVersion6` cover those again. Both passed without a change of the product.
