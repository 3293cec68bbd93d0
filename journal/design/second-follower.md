# Confirming a read with either follower

## Problem

A read needs one follower's word that no later term has begun. The gateway, or the leader's round, asked one follower and waited for it. Confirmation was
[38 of the 47 ms of a slow read](../measurements/main-job-tail.md), and 7 to 11% of the slow requests' time [at full size](../measurements/full-size-main-job.md).

- After 25 ms a gateway gave up, and repeated the whole read with a round. At full size each gateway did that 70 times a second.
- A round that had asked a stalled follower waited for the next tick, up to 100 ms.
- The gateway [named the report that it expected](term-reports.md), so its first read of a shard took two round trips, and the first after a transfer ran twice.

## Invariant

A response is used only if a majority of the leader's voters was in the leader's term after the read began, and the leader had applied its commit index of such a moment.

The leader's response carries a condition: its term, and the voters of which each is a majority with it. The leader reads both from one immutable value after the request has arrived.
That value is replaced before a change of the membership has an effect, and removed before the leader votes. Only the leader knows the voters, so the gateway's map decides only whom it asks first.

| Case | Why it holds |
|---|---|
| A learner or a demoted voter | The condition does not name it |
| Four or five voters, or one | There is no condition, and the leader runs a round |
| The membership changes after the response | The question is whether a later leader existed when the read began. The voters that the leader had after that moment decide it |
| An emptied or rolled-back disk | The replica reports no term until [it has adopted the highest one](stale-disks.md) |
| A forced recovery | The epoch is part of the term |
| A late answer | It belongs to the call of one read, and no other read sees it |
| An error, such as "not found" | It has no condition, so the leader runs a round first. That costs such a read one more round trip than before |
| Nodes of release 0.5 | Each side ignores the other's field, and the leader runs a round |

Timers decide when to ask and when to repeat the read. No answer counts or lapses because of them.

## Who names the followers

| Option | Verdict |
|---|---|
| The gateway expects a term from either of two followers | Not built. The leader could accept it only if both are voters, and a changed term would still repeat the read |
| The gateway asks two followers and requires both | It waits for the slower one |
| **The leader returns its term and voters** | Chosen. It was once rejected because it changes every error. A round before an error avoids that, and the gateway's remembered reports and its search for a reporter are gone |

## When to ask the second

The first follower is asked together with the leader, and has less to do. So the leader's response already is a timer that follows the network and the gateway's own load. After it, the gateway
waits for the 90th percentile of its recent waits (`support/hedge`), between 0.2 and 50 ms. About one read in ten then asks twice, at any load and round-trip time. A leader's rounds use the same rule.

A call that has lost is left to finish, because cancelling it would cost another frame. The gateway repeats the read only after 250 ms without either follower, or on a later term.

A follower that has lost is asked second for a few seconds.

A quiet 32-core machine ran [the slow-node scenario](leader-changes.md#measurements) at 6,000 operations/s, with one of 12 nodes at 40% of its core. The variants alternated three times. The host
disturbed the first round. The new variants include the lists of leaders. Commit 02125728 has the variant that asks both, and 3fec9f19 removes it.

| | One follower, as before | The second after the delay | Both at once |
|---|--:|--:|--:|
| Server CPU for an operation, µs | 1,459; 1,302; 1,240 | 1,323; 1,246; 1,273 | 1,384; 1,285; 1,335 |
| p99 before the slowdown, ms | 225; 68; 58 | 51; 50; 56 | 98; 51; 87 |
| p99 through healthy gateways in the first 5 s | 336; 213; 205 | 381; 348; 344 | 270; 291; 623 |
| The same in the next 7 s | 86; 75; 62 | 77; 59; 66 | 74; 52; 69 |

Asking both cost 3 to 5% more CPU in each round, and did not shorten the tail. The delay asked twice for 0.14 reads in an operation.
With 100 ms between nodes, a read, a fetch and a push take the same number of round trips as before.

The first 5 s were worse in all three rounds. The slow node still leads then, so its own queue sets that p99. One guess is that it received more requests for its term: a follower that had lost was charged
only the short actual wait, and was hardly avoided. It is now charged 25 ms. That change was made after these runs, and is not measured.

Loopback has no round trip to save, so a model covered that. Each call takes a round trip with 10% of jitter, and 3% of the calls also stall for a mean of 30 ms. Cells are the p99 of the wait after the leader's
response in ms, and the share of reads that ask twice.

| Round trip | One follower | Both at once | The second at the leader's response | The second after the delay |
|---|--:|--:|--:|--:|
| 0.1 ms | 32 | 0.3; 100% | 0.6; 20% | 0.8; 10% |
| 2 ms | 32 | 0.4; 100% | 2.4; 26% | 2.7; 10% |
| 10 ms | 32 | 1.8; 100% | 10.1; 40% | 11.7; 10% |

So the delay gives up about one round trip on the reads whose follower stalls, and saves nine tenths of the extra calls.

## Tests

The simulation's reads ask arbitrary nodes before and up to seconds after the leader's response, under every fault, and its checker requires current answers. `TestAdvertise_usesResponseOnlyIfTermReportIsAsExpected`
draws voters, learners, terms, stalls and failures for the real router, and requires both that a voter was needed and that one was enough.
