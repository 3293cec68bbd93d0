# One scheduler

## Problem

The gateway's classes were fair among repositories, but not among namespaces or forks. Byte budgets, exclusive workers,
compactions and clone slots were FIFO. 150 depth-1 clones of one repository made another's fetch of 0.5 s take 65 s.

## Order

| Option | Outcome |
| --- | --- |
| Round robin at each level | Not built. It gives a repository with 3 s calls as many turns as one with 3 ms calls. |
| Start-time fair queueing | Not built. It charges a call only at its end, and must keep idle accounts. |
| Fewest held units first, then a penalty for the last use | Chosen. Equal holdings are equal service. The penalty is in a cache of 1,024 entries. |

The first penalty was the holding time for each waiting sibling. That is right for one slot, and too long for 32: forks,
which count against their parent, reached a p99 of 1.3 s under overload. It is now divided by the capacity.

Families apply only to heavy work. In a queue that every fork uses, the main job's baseline would be one account among an
abuser's 40 repositories.

A call's length is not known beforehand, and a share for each family does not stop many families. Worker calls can be
repeated, so a call that outlasts 2 s in the reserved worker is killed and queued as long. "One long request may always run"
starved short ones in a queue of one unit; the two kinds now take turns there.

An uncontended acquisition and release took 300 ns on a busy machine, with the hashing of the name, and allocates nothing.

## CPU time

Fair queues removed the long waits, but not the latency: half of the peak throughput already uses most of the CPU time,
because less is batched. `bench neighbours`, three nodes on 4 vCPUs, one run each; p99 ratio, and refused operations of
the main job:

| Tenant | Fair queues only | Low priority at once, a budget for long calls, fixed pauses of clones | Low priority at once, adaptive pauses of clones and exclusive calls |
| --- | --- | --- | --- |
| `shallow-clones` | 93; 14,485 | 6.3; 0 | 3.3; 0 |
| `restricted-forks` | 31; 2,710 | 8.9; 0 | 9.7; 0 |
| `wide-commits` | 7.6; 0 | 8.0; 0 | 2.9 and 6.0; 0 |
| `huge-fetch-requests` | 4.7; 0 | 5.2; 0 | 1.3; 0 |
| `fast-archives` | 3.0; 0 | 3.1; 0 | 1.4; 0 |
| `many-refs` | 81; 33,716 | 80; 17,122 | 88; 4,529 |

The changes within a column were not measured separately. The budget of the middle column was dropped for the one of
[worker-memory.md](worker-memory.md), which the last column includes. The wrong guess was that a low priority would be
enough: the results of a call cost the node CPU time too, so the queue itself has to pause.

## Busy repositories

Many repositories that each keep one expensive request running still looked like the main job, and an overloaded node
refused both. [busy-repositories.md](busy-repositories.md) continues from there.
