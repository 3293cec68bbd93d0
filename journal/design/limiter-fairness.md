# A fair limiter for busy repositories

## Problem

[The limiter](limiter.md) gave a repository 333 requests/s on a node of any size. All looping repositories of a namespace shared one queue in arrival order, so an
unrelated agent waited behind the busiest. A small request could wait for 2 minutes at the gateway, 30 s for a slot and 2 minutes at the owner. A listing of 8,192 shards waited for a second.

## Changes

| Change | Why this form |
|---|---|
| A flow of the bucket is a repository, weighted by the repositories of its family and the families of its namespace | With a family's share for each looping repository, 200 of them would take the namespace's whole part |
| A small request waits for at most 20 s at its gateway and 8 s at its owner. It is refused on arrival if its repository's backlog needs half of that | The estimate is the last wait, scaled by the growth of the backlog. The first version divided by the bucket's rate, which ignores the weights, and which can be at its floor for 2 s after other load has ended |
| A repository's share is a tenth of its owner's CPUs | Above a tenth of one CPU it still gives no latency samples, because it waits for its own actor |
| One listing at a time starts at once, unless its token has lately waited | Letting the bucket go into debt would stop all elastic work for 5 s, and a credit for each token would let many tokens start together |

## Measurements

All ran on three vCPUs of a busy machine, alternating between the old code and all changes together, including the two that were dropped. **None was confirmed on a quiet machine or on large nodes.**

| Load | | Before | After |
|---|---|--:|--:|
| 2,500 writers land in one repository, three nodes on one vCPU, one run | Slowest request of an agent in that namespace | 6.1 s | 0.09 s |
| | Refusals among the writers' requests | 7% | 10% |
| 300 pushes/s to one branch beside 300 spread, on one vCPU, two runs | Slowest push to that branch | 27.5, 29.3 s | 17.9, 24.8 s |
| | Slowest other push | 0.6, 10.8 s | 0.3, 0.4 s |
| 512 sessions with Zipf 0.9 at 600 operations/s, three nodes on two vCPUs, three runs | 64 writers on separate branches, pushes/s | 202 to 223 | 256 to 363 |
| | Their p99 | 1.2 to 1.4 s | 0.7 to 0.8 s |
| | 64 racing writers, winners/s | 83 to 130 | 81 to 122 |
| | Their longest wait | 0.8 to 1.6 s | 1.5 to 2.3 s |
| | An occasional listing, nine each | 0.9 to 1.6 s | 55 to 116 ms |
| The same sessions alone, closed loop | CPU for an operation | 651 to 739 µs | 581 to 751 µs |
| | Push p99 | 87 to 90 ms | 80 to 109 ms |

## Dropped

- **A larger share for the accounts of forks, creations and tokens.** Every gateway has such an account, and `token-storm` of `bench neighbours` then made 4,565 and 5,246 tokens instead of 1,900 and 2,973.
  The ratios of p99s were too noisy to judge: `fork-storm` had 1.6 and 0.4 before, 3.0 and 1.8 with that share, and 3.4 with the final code.
- **Idle CPUs as a signal.** While a quarter of the CPUs and at least one were idle in `/proc/stat`, the controller allowed 5 ms above the baseline instead of half of it. In a simulation with a
  baseline of 1 ms, elastic work then got the spare 0.6 CPUs instead of the floor. Two vCPUs cannot show what that costs the sessions' p99, so it is not in use.

## What remains

- **A busy repository does not get all spare capacity.** Its overlapping requests all pass each gateway's bucket, whose rate can stay at 2.5% beside idle CPUs. The guess is that half of a
  low baseline is within the noise of a window, and that any slow window lowers the rate. Measure the idle signal on nodes of 8 CPUs.
- **A refusal is early only after 3 s of backlog,** and each request of a push has its own deadline. The median refused push above still took 2 to 4 s if its advertisement was refused, and 10 to 17 s otherwise.
- The limiter has no fewer mechanisms than before, and the 40 tenants were not run again.
