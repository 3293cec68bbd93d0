# A slow node gives up its clients first

## Problem

With [the first design](slow-nodes.md), a node became unready only once it led nothing and refused clients. At a quarter of its CPU that took about 14 s in one run, and its
clients waited 2 s at p99 for the whole slow phase. Proxies were never told. On rented machines the slowest requests [all went through slow gateways](../measurements/full-size-main-job.md),
which stayed ready, while their leaderships moved back and forth.

The order was wrong. Moving clients costs nothing and is undone in a moment. Moving 680 leaderships costs elections and activations, and the slow node has to do half of that work.

## Invariants

- A withdrawal changes only `/readyz` and a flag in the responses to proxies. The node serves and refuses exactly what it did before, and its replicas and votes stay.
- Slowness is relative to the median peer, and a withdrawn peer counts as slow. At most a third of a node and its peers is withdrawn or silent.
- A withdrawal ends after 77 s, or when the peers are no better off than the node was.

Kubernetes also reads `/readyz` for rolling updates and disruption budgets, and `minReadySeconds` needs 30 s without a failure.

## The rules

| | Condition, with P as the median delay of the peers | Evidence |
|---|---|---|
| Withdraws as overloaded | Above 10 ms + 4 P | Three checks of 150 ms, against reports that arrived after the first |
| Withdraws as degraded | Above 5 ms and 2.5 P, and among the slowest sixth | The median of 5.4 s |
| Returns | At most P + 1 ms, although it has less work than its peers | The same median, for 1.2 s |
| Gives up leaderships | Above 3 ms + 4 P, or 1 ms + 4 P while withdrawn | 3 to 3.6 s, instead of 1.8 to 2.4 s |

A host's stolen time shows in the delay of an idle node, so such a node needs no clients to learn that it is still slow. A slower processor does not show, so a
relapse within 10 s makes the next withdrawal four times as long. Between two withdrawals a node is ready for at least 1.2 s. If it has not been ready for
36 s at once in the last 10 minutes, or 2.5 minutes if it is only degraded, it starts no further one until it has.

A loaded node now sends 40 probes a second instead of 20. That cost was not measured.

A proxy sends nothing to a withdrawn node while another is ready, even if it is the presumed owner. The other node forwards the request and learns of each transfer, where
every proxy would otherwise ask the slow node once for each shard.

## On one machine

A 32-core machine ran `bench slow-node --speed 0.25 --check-readiness --rate 4063 --sessions 5000`, which is half load for 12 nodes. Its host withheld 58 to 247 vCPU seconds
from each run of 55 s, which moves p99 more than the change does. The two variants alternated. They preceded the rule for degraded nodes, and had the factor 3 instead of 4.

| p99 in ms | Keeps its leaderships unless overloaded | **Gives them up** |
|---|--:|--:|
| Before the slowdown | 79; 84; 315 | 110; 25; 40 |
| The second after it has ended | 57; 22; 53 | 87; 58; 21 |
| Through the other nodes, from the fifth second | 129; 34; 112 | 250; 70; 25 |
| Through the other nodes, in the first 5 s | 137; 434; 705 | 967; 1,327; 639 |
| The slow node's own clients, in the first 5 s | 655; 1,688; 2,196 | 2,753; 3,408; 2,048 |
| Its clients after that; refused or failed operations | 0; 0 | 0; 0 |
| Elections | 0 | 706; 731; 916 |

Only one run of each had a calm slow phase. Against the second that followed, those give 1.6 times with the leaderships and 1.2 times without, so they go. The onset was worse with the
transfers, and part of that may be their cost. In six runs, one healthy node was withdrawn, for 1.2 s during the setup.

With both rules and four nodes on a busy machine, the slow node was tried again after 77 s. It was ready for 4 s, and its 960 operations had a p99 of 291 ms and no refusal.

Six nodes at saturation with Zipf 0.9 withdrew none in 45 s. Three alternating runs against 82693f47 shared the machine with the test suite, and their times are void: p99 was up to 3.6 s before the
slowdown. Of 17,000 operations in the slow phase, about 4,300 went to the slow node before, and 0, 1,831 and 1,094 now. One new run had 2,304 elections before the slowdown. Its logs were not kept, and
three further runs had none.

## Load balancers

The generator picks nodes at random and needs two failed checks 500 ms apart, so clients arrive for about 1.3 s. It was not changed. The shipped configurations count connections, which
diverts clients before any check fails. These are single runs of three nodes without TLS at 1,200 operations/s, on a busy machine, with one node at a quarter for 12 s. None had a refusal.

| The worst second's p99, ms | |
|---|--:|
| haproxy with `roundrobin` | 2,490 |
| And `fastinter 100ms` | 1,229 |
| **haproxy with `leastconn` and `fastinter 100ms`** | 983 |
| haproxy with `leastconn`, and nodes of 82693f47, which stayed ready | 1,393 |
| nginx with `least_conn` and 32 workers, which each count only their own connections | 2,916 |
| **And a shared `zone`** | 1,212 |
| `gitfleet proxy`, in two runs; at 82693f47 | 1,262 and 299; 713 |

So the proxy's gain is not shown. With three nodes and two proxies, a route is corrected within a moment anyway. The peaks near 1 s mostly came 3 to 5 s after the slowdown, when the leaderships move. `inter` stays at 500 ms, because it
is also the timeout of a check's connection. The readiness probe of Kubernetes now needs 1 to 2 s instead of 4 to 6.

## Leaderships

The model now has a backlog, a polling balancer and the monitor's exchange of reports. Here each of 60 nodes at half load changes its speed at random, for 30 minutes. A tenth of them
have less than half of their CPU. The model does not charge for a transfer. Cells are before and after.

| Mean time between changes | Clients that wait over 50 ms, % | Refused, % | Nodes that lead nothing, % | Transfers of a shard in an hour |
|---|--:|--:|--:|--:|
| 2 s | 21; 15 | 0.9; 0.5 | 92; 90 | 20; 14 |
| 10 s | 14; 3.3 | 1.6; 0.11 | 76; 16 | 24; 46 |
| 1 minute | 1.9; 0.7 | 0.06; 0.002 | 8.0; 4.0 | 11; 7.3 |
| 5 minutes | 0.6; 0.3 | 0.004; 0 | 1.4; 1.1 | 2.2; 1.5 |

The run at full size had 13 transfers an hour, like the third row. The second row showed a fault of the first design: every stall doubled a node's hold, until most shares were 0 and a slow node
found no successor. A hold now doubles only if the leaderships' return was soon followed by slowness. That costs more transfers in that row.

| Evidence for a transfer, in an intermediate version with changes every minute | Transfers an hour | Requests whose owner has a backlog, % |
|---|--:|--:|
| Median of 5 steps | 9.2 | 0.35 |
| **Of 9** | 8.7 | 0.45 |
| Of 13 | 6.7 | 0.58 |

## What failed, and wrong guesses

- **I expected real slow machines to be overloaded.** On 12 rented servers, four had a delay of 4 to 12 ms for minutes, against a median of 2.5 ms, and caused 89% of the operations above 131 ms. The rule for
  overload would rarely fire there, and giving up leaderships had not lowered their delay. Hence the second rule and the factor 4. In a model with those delays, that version withdrew the two worst
  nodes for two thirds of the time, and 43 transfers became 16.
- **I expected such a machine to stay slow without clients.** On 14 rented servers, the worst one's delay fell from 10 to 3 ms, so it returned after 5 to 15 s. It then had to be ready for 36 s, and was
  withdrawn for only a fifth of the time. That wait also did not bound a series of short withdrawals for overload. Now only the time since the last 36 s of readiness is limited, and a relapse lengthens the
  next withdrawal. In the model, 13% became 81%. This last rule has not run on those machines.
- Ending a withdrawal when the peers' delay reached half of the node's first delay brought it back at 150 ms, beside peers at 20. It now takes its worst delay, and 1.2 s of agreement.
- Two of four nodes withdrew in the same check. A node now counts each overloaded peer with a lower id as withdrawn.
- The median stays high after a stall, so one more slow step moved half of the leaderships. A decrease now needs two slow steps in a row.
- A trial of 1.2 s would never satisfy `minReadySeconds`. Removing that setting would let a binary that crashes under load reach every node.

## What remains

- Behind a balancer that ignores connection counts, the clients of the first 1.3 s wait for up to 3.4 s.
- A node that stays overloaded for ten minutes is ready for 36 s, and may refuse clients then. A rolling update in Kubernetes waits for each such period.
- A client that keeps its connection through a TCP balancer stays on a withdrawn node.
- The probes use the connections between nodes. On one rented machine, 13% of the clients' connections were slow and its leader share stayed at 1.
- If every node's speed changes every few seconds, most leader shares still fall to 0.
