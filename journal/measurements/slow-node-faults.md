# Slow nodes and refusals under faults

These runs checked [slow nodes](../design/slow-nodes.md) and the limiter's deadlines from outside, with real processes on five shared cores and one proxy.
A node was slowed by alternating SIGSTOP and SIGCONT.

## Freshness and revocation

One node kept 25% of its time, and the slowdown moved between nodes. Each read had to show every push that was acknowledged before it began, and no refused one.
Each revoked token was tried on every node and the proxy.

| Nodes | Further faults | Pushes | Reads | Revocations | Violations |
|--:|---|--:|--:|--:|--:|
| 3 | Pauses, a kill, restarts of two nodes in turn | 15,283 | 71,658 | 834 | 0 |
| 5 | Pauses, a kill, a drain, restarts of four nodes in turn | 22,377 | 97,107 | 976 | 0 |

No sample of the status, one every 4 s, had a leaderless shard. Both clusters were balanced within 14 s of the end of the load and the slowdown.

## Refusals

On three nodes, 1,000 to 2,400 clients sent pushes, ref updates, REST commits and forks, each with a new name. In eight completed runs, every acknowledged name existed afterwards,
and none whose request got 429 or 503. The runs had equal nodes on one core, pauses, a slow node, or a slow node and a kill.

With equal nodes, the longest direct request took 20.0 s, and 23.7 s with pauses. Through a node that kept 17% of its time, some took over 35 s.
That node became unready for 10, 19 and 38 s in turn, and its peers stayed ready.

## What remains

- The system shard is exempt from the leader share. A slow node that is its preferred leader keeps it, and gets it back after losing it, even while it is unready.
  In one of four runs at 17%, the status then named no placement leader for over 12 s and listed a healthy node as down. That run's logs were not kept, so the cause is
  unconfirmed: probably the slow placement leader missed that node's reports. The exemption has since been removed: a node gives up shard 0 below half of its share.
  A rank like that of a data shard would have moved it at any small decrease on some nodes, and each move restarts the grace periods.
- A node that kept 6% of its time was demoted in every shard. When a second node was killed, the shards waited for it, as after any overlapping failures.

`TestProxies_hideTheLossOfANode` now exempts only a REST commit with `outcome_unknown`. It passed 12 runs beside other load.
