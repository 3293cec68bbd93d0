# Check of withdrawals and admission

An independent model-run test of 6ff1cca7e, on three to five cores of a busy machine. Each case ran once on real nodes with 48 shards, under `bench session` unless it says otherwise.
A slow node was paused for 60 ms of every 80. The nodes shared their cores with the generator, so times are only indications. No answer was wrong.

## Withdrawals

| Case | Result |
|---|---|
| Three or six equal nodes, near saturation and up to three times above it, in six runs; Zipf 0, 0.9 and 1.3 | None withdrew, and every leader share stayed 1 |
| `bench hot-repository` with 600 clients | The same |
| Two of six nodes slow together; then three others | Both withdrew in 0.6 s; then one of the three did |
| One of three withdrawn, and another killed | It was ready 2 s later, although still slow |
| One of six nodes has a round trip of 30 ms from its start | It stayed ready, and kept its leaderships. Another node, on the shared cores, withdrew for 7 s at the start of the load |
| One of three nodes gets a round trip of 50 ms later | **[It stays withdrawn](../bugs/longer-route-counts-as-delay.md),** except for 1.2 s after 77 s |
| A rolling upgrade from f6cda109 with a slow upgraded node | It withdrew. For 2.6 s, that overlapped with the next node's restart, so one node of three was ready |
| A proxy that is given only the slow node | It connected to the others, and no request failed |
| The same with `--direct=false` | No request failed, after 5,200 retries and up to 12 s |

The 2,304 elections of [one earlier run](../design/withdrawal.md#on-one-machine) did not recur.

## Tests

The rewritten test of a lastingly slow node had lost its bound on saturation, and allowed three minutes for the recovery instead of two. It passes with both restored. The model's noise is milder than
before, since a step now averages twelve samples instead of two, as the monitor does.

A build that logged each step showed which cluster tests reach the load at which nodes compare their delays. `TestPromisesHoldUnderFaults` does, and [could fail](../bugs/fault-test-took-withdrawal-for-fault.md).
Three other tests of `test/faults` do too, but assert neither readiness nor a leader at that time. The tests of a blocked log and of the proxy's routes do not. The other uses of `/readyz` wait for it, or have no load. Those were only read.

## Admission

| Case | Result |
|---|---|
| 600 clients of one namespace push 450 objects in a loop, beside 700 operations/s of another | No refusal of the other, whose worst second had a p99 of 0.7 s; 300 MB for the largest node. At 82693f47: 135 refusals, 7 s and 700 MB |
| The same with pack headers that claim 500 objects | All were rejected, and the other namespace had no refusal |
| `bench overload` at three times the peak | 6,576 refusals a second and no failure, against 7,385 at 82693f47. The median was 1.9 s against 1.0, with a saturated generator, so that needs a larger machine |
| The earlier reproductions of limits and tokens | Those that ran held. Two need eight cores |

## Workspaces

Files with a filter and unusual names were restored unchanged, with the rule tracked, only in the saving clone, or only in the new one. So was a save of f6cda109 with a tracked rule. With the rule
in only one clone, such a save is [restored as before](../bugs/workspace-filter-rule-of-one-clone.md). The changes to read-only restores and to the proxy's refusals were only read.
