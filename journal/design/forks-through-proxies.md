# Slow forks through proxies

## Problem

At saturation, a fork through proxies had a p99 of 1.0 to 5.4 s, where a push had 350 ms. With plain git the two differed by a factor of 1.6.

## Cause

The logged stages of slow forks showed 94 to 123 ms on average in the gateway's first queue, against 32 for a read. Two things met:

1. The proxy routed a fork by its path, so the parent's owner was the gateway of all its forks.
2. All forks of a parent had one account at a gateway. A [fair queue](scheduler.md) serves the account that holds the fewest slots, and every other
   repository holds none. While any of them waits, the forks therefore run about one at a time. Each takes four log entries in sequence, or 100 ms at saturation,
   so the 24 a second of one baseline formed a queue of their own.

That account also has a share of 111 forks a second on each gateway, beyond which forks are [elastic](limiter.md). At full size, four nodes received 140 each.

## Options

| Option | Verdict |
| --- | --- |
| Send a fork to any node | It spreads the load, but adds a hop to the new repository's owner |
| **Send it to the owner of the new name** | Chosen. That node proposes two of the four entries, and the response teaches the proxy the route of the clone that follows. The proxy reads the name from the spooled body |
| A larger share for forks | Not needed once every gateway has its part. It would weaken the isolation of a storm of forks |
| **Give each fork the slots of a new repository** | Chosen too, because a small cluster has few gateways. The share still bounds the rate, and namespaces still take turns first |

Clones were never the problem: they go to the fork's owner.

## Measured

Twelve nodes on 12 vCPUs of a quiet 32-core machine, with 30,000 sessions and four baselines. This is one run of each, in windows of 10 s. The host withheld 94 vCPU seconds from the
first and 13 from the second, so only the ratio to the push is comparable.

| p99 of fork and push, ms | 61d589d | cc5b010 |
| --- | --- | --- |
| 13,000 operations/s | 1,966 and 541 | 236 and 178 |
| Saturation | 860 and 406 | 557 and 299 |
| The longest stage of slow forks | The first queue | Calls to owners |

A wrong guess: that one baseline and 3,000 sessions would show the problem in a shorter run. At saturation the old code then had 344 and 348 ms against a push's 186 and 180, and the new
code 319 against 180. The queue needs a gateway that stays saturated, and that of the one parent apparently did not. The two changes were not measured apart.
