# Pushes of many commits to new forks waited for seconds on a loaded node

## Problem

[A setup on 100 servers failed](../measurements/peak-on-machines.md#the-failed-setup). Each session was a fork and one push of up to 54 commits, with a mean pack of 39 KB.
The pushes waited for 5 to 40 s in the queue `exclusive-write`, and some were refused. No answer was wrong.

Three nodes with `--cpus 8` show the waits on eight cores. Beside `bench populate --push --clients 64`, three processes each ran
`bench session --batch-setup --parents B1,B2,B3,B4 --zipf 0 --sessions 700`, which is 128 concurrent requests for each node.
Other programs used the same cores, with a load average of 35 to 120 on 32, so the counts below are more reliable than the times.

## Cause

Such a push exceeds `cheapWorkBytes` by inflating and hashing its own objects. It costs more than its requests earn, and a family that receives only such pushes has no
other credit. [The limiter](../design/limiter.md) therefore treats them as elastic work. Beside other load it stays near its minimum of 2.5% of the CPUs, or 0.2 for each of these nodes.
The wait appears as `queue:exclusive-write`, because the calls that hold that queue's permits are waiting for the limiter.

| One push, in three instrumented runs | Share of the pushes | Charged, without its message |
|---|--:|--:|
| In the shared worker | 69 to 79% | 3.1 to 3.6 ms |
| Refused by `TryAdmitCostlyCall`, and repeated in an exclusive worker | 21 to 31% | 0.7 ms for the attempt, 5 ms of `longCallCost` and about 7 ms |

On 100 servers nearly all logged 429s of pushes came from two owners. One of them refused 52,576 calls at that queue, while two other nodes refused none.
The probable reason is that the 15,000 requests of a closed loop accumulate at the slowest owners. A refused push has by then used elastic capacity for its message.

**Pushes of one commit are not affected.** The same setup without `--batch-setup` made about 12,000 of them to 450 forks of new baselines. None ran in an exclusive worker, and none took 1 s.
Baselines larger than the default of 3,072 files, and a failover, were not tried.

## What was tried first

Both options let a refused push wait for 5 ms of elastic capacity, and then repeat it once in the shared worker. The second is commit dd9023578, which 5276e962b removes.
The probe is that of `bench neighbours`: another user's pushes and clones of up to 2.5 MB, here beside the tenant `compressible-pushes`.

| | Exclusive calls for 2,100 setups | Slowest process's setup, s | Slowest push, s | Probe, s |
|---|--:|--:|--:|--:|
| No change (chosen) | 880, 681, 683 | 14.4, 11.0, 10.1 | 10.5, 9.9, 9.3 | 0.4 to 4.1 in six runs |
| Wait in the limiter | 106 | not recorded | 4.8 | 13.3, 24.5 |
| Wait in the limiter with a permit of `exclusive-write` | 18, 21, 9 | 18.7, 14.2, 9.3 | 14.6, 11.1, 8.1 | 5.5, 6.0, 1.9, 14.4 |

The first option puts every waiting repository into the limiter's fair queue, so an abusive tenant's 200 families each get as much as the probe. The second keeps the queue's bound and
gains nothing, and a push that is refused again waits in the queue twice. The main job's p99 beside the tenants varied too much to compare.

Not tried: refunding `longCallCost` after the call, or a higher `minElasticShare`. Both give every abusive tenant more CPU time, and need a quiet machine to measure that.

## Wrong guesses

- **That the baseline's caches were cold, and that exclusive workers kept them so.** After 1,000 such setups and 3 s of sessions on the same baselines, 526 of 2,100 pushes still ran in an exclusive worker, and the slowest took 5.4 s.
  By the limiter's design, the pushes are fast when their family has credit from cheap requests, or when other work leaves capacity.
- **That the exclusive workers were the bottleneck.** Removing 97% of their calls did not shorten the setup.

## Fix

**Invariants.** A call that waits for the limiter holds nothing that another namespace, or a repository with credit, needs. All work of a push is paid for, from the family's credit or from a bucket whose rate is bounded.

1. **An allowance** (`limiter/allowance.go`). A small push with more than 40 objects, whose bytes do not outweigh them, pays 0.1 ms for each object in advance, up to 50 ms. Its calls in the shared worker
   use that up, and the rest is refunded. The family's credit pays if it can. Otherwise a bucket of such pushes does, whose rate is that of elastic work plus 10% of the CPUs. One busy repository can
   already take that share. The push is no longer repeated in an exclusive worker, which had nearly doubled its cost. The tenants of `bench neighbours` push two or three objects, and get nothing from it.
2. **No permit during the wait** (`worker/queue.go`). A call that has its permit only asks the limiter. If it has to wait, it returns the permit and joins the queue `limiter-*`, which lets as many calls of
   each namespace wait as the workers' queue did for all. It leaves that queue when it has a permit again.

| Rejected by reasoning | Why |
|---|---|
| The limiter first, and then the permit | A backlog passes for 5 ms a call before the first has been charged, and the excess is lost at the bound of the deficit. Every family of a tenant also enters the fair queue, as in the first option above |
| Credit for each commit or each new fork, without a bucket | Nothing bounds the sum over thousands of forks |
| An allowance that also admits a call to an exclusive worker | A pack header that claims 50 objects would buy a call of any cost |

Three nodes with `--cpus 2` ran on three vCPUs of a busy machine, beside `bench populate --push --clients 64`. Each column is one setup of 1,000 sessions with 128 concurrent requests, with both changes together.

| | Before | After |
|---|--:|--:|
| Setup, s | 31.7 | 9.4 |
| Slowest push, s | 23.3 | 1.6 |
| Calls in exclusive workers | 442 | 7 |
| Refusals | 7 | 0 |

**Tests:** `TestLimiter_multiCommitPushesToNewForksDoNotWaitOnALoadedNode`, `TestLimiter_AdmitPush_*` and `TestExclusiveQueue_*`.

**Cost.** A tenant that pushes many tiny objects in a loop gets 12.5% of a loaded node instead of 2.5%. A closed loop of such pushes still waits for its concurrency divided by that rate.
