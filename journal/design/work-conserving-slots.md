# Slots that bind only while the processors are busy

## Problem

Gateways queued and refused while CPUs were idle: beside a checkpoint, [during a repair and beside a slow node](../measurements/tail-on-one-machine.md), and
[on 100 servers](../measurements/peak-on-machines.md), with 23,025 refusals at half load.

[The limiter](limiter.md) cuts a gateway's slots to as few as 16 for each CPU after 50 ms in which goroutines waited 1 ms on average. A few stalls give that mean too. A slot also counts for up to 100 ms while
its request waits for the network or for an owner. So the gateway's throughput was its slots divided by the latency of other nodes, which can be as low as 160 requests a second for each CPU.

## Design

**Invariant:** a request waits for a slot only while goroutines wait for the processors, and only a backlog that does not shrink, or one of 1,024, causes refusals.

| Change | Reason | Test |
|---|---|---|
| While requests wait for a slot, the runtime's count of runnable goroutines is read every millisecond. If it is at most one for each processor, the 16 oldest slots for each CPU stop counting | Their holders evidently wait elsewhere, and the oldest are those of a slow owner. A stall costs only its own samples, whereas it dominates a mean | `TestController_slowOwnerTakesNoSlotsFromOthersWhileTheProcessorIsIdle` |
| An owner's backlog of pushes no longer cuts the slots of its gateway | Most of those requests go to other owners. The owner still refuses new commands itself | |
| A backlog that has shrunk by a quarter gets another second | At 80% load, a stall of 0.5 s takes 2 s to make up for | `TestController_backlogThatShrinksIsNotOverload` |
| The limit on new names carries over what a stall has left unused | To one of 100 gateways nearly every repository is new. The requests after a stall exceeded twice the usual rate, and waited at the minimum rate of elastic work. This was found by reading | `TestLimiter_BeginClientRequest_newRepositoriesThatAStallPostponedKeepTheirCredit` |

## Options

Three nodes with `--cpus 1` served 1,200 operations/s on three vCPUs of a busy machine, and used 1.3 of them. One was paused for 60 ms of every 130, and the others for 10 ms of every 40.
Cells list each run of 10 s. The machine's load changed between the two groups.

| Variant | Time of the requests above 50 ms in the gateway's queue, s | Push p99, ms |
|---|--:|--:|
| Before | 473 | 778 |
| Slots are cut only after four saturated windows | 145 | 442 |
| Samples, which must find no runnable goroutine | 52 | 270 |
| Both | 72 | 385 |
| Later: samples, which must find none | 5.9 | 254 |
| Later: samples, which may find two | 1.2 | 160 |

- **Waiting for four windows** added nothing to the samples, and would leave a tenant's burst without a fair queue for 200 ms.
- **Idle time in `/proc/stat`** was not built. It misses the quota of a cgroup and a paused process, and so would end the protection of exactly the nodes that need it.
- **A quantum that follows the mean delay** was not built, because stalls dominate that mean.
- At three times the peak, 5% of the samples found no runnable goroutine, so the slots still bind under overload.

## Overload

`bench overload` alternated on three nodes that shared two vCPUs of a busy machine, with windows of 6 s after 4 s. A backlog then got its further second for shrinking by an eighth.

| Each run | Before | After |
|---|--:|--:|
| Peak, operations/s | 2,090, 1,753, 1,890 | 2,114, 2,365, 2,327 |
| At three times the peak: completed a second | 1,809, 2,122, 1,998 | 2,154, 2,147, 2,399 |
| Push p99 there, ms | 260, 172, 201 | 252, 248, 190 |
| 1,024 clients in a closed loop: push p99, ms | 274, 311, 270 | **1,589, 1,196,** 291 |

The clients of a closed loop wander between the gateways, so some backlogs shrank by chance, and all clients collected at the last gateway that did not refuse. Hence the quarter. With it, the last
second with a p99 above 1 s was the fifth, third and fifth of such a load, against the fourth, fourth and third before. **That later start of the refusals is the cost.**

## Wrong guess

That an idle node would mostly find no runnable goroutine. With half of the CPU time idle, 7% of the samples did. Requests wait mostly just after a stall, and with the node's timer slack of 3 ms, a timer
probably fires together with the next message. Allowing two raised that to 16%.
