# An independent check of the core's fixes for release 0.6

A model that wrote none of the fixes read them, and ran clusters of three or four processes on four cores of a busy machine.

## Recorded histories

Seven runs recorded about 52,000 operations, under kills, pauses, partitions, power losses, failing, empty and old disks, wrong clocks, nine forced recoveries and an upgrade from release 0.5.
No acknowledged write was lost outside a forced recovery, and no read was stale. These violations remained:

| Violation | Explanation |
|---|---|
| A copy of a push was applied, or reported as rejected | Each came from an HTTP proxy without a forwarding header, a known issue. It said nothing of a rejected push of git that is applied later, and now does |
| The loser of identical updates, and a repetition of isomorphic-git, got an unknown outcome | Known issues |
| `gitfleet proxy` answered 504 in a single fault, three times | Two were rejected repetitions of a REST write, a known issue. The third was a forwarded push to a read-only repository, which gets 504 without a fault too |
| Audit records were late | Until 30 s after the rise to cluster version 6, and once in a split of two nodes from two. Now a known issue |
| A large event had no updates | It was written at cluster version 5 |

Four repositories were listed as unreadable after a forced recovery. One had lost a pack, two had been forked or merged into while the survivor was behind, and one had been pruned then.

The checker was outdated in three rules: a prune removes recent LFS objects, a namespace purge ends restore windows, and an `Idempotency-Key` belongs to one repository.
It now accepts an absent LFS object only if a prune saw refs that reached no pointer to it.
Its tolerance of 0.25 s under clock faults permits only late timestamps, so it hides no early deadline. Its rule for the last write after a rollback accepted that write on any surviving state.
It now requires the write's old values, and that it was unacknowledged when the disks were lost. Five recoveries passed that rule.

## Directed runs

| Change | Run | Result |
|---|---|---|
| Revocations | 410 revocations of four kinds on 256 shards, during ten kills and the rise | Each took effect, and had one audit record |
| Large feed events | 24 pushes of 70 to 100,000 refs during eight kills, half of them across the rise and half followed by a purge | Every update was reported once |
| Order of the audit log | A follower during the same runs | It got every record, in order at version 6 |
| Push grants | A push, two merges, an LFS upload and a new token for a replaced repository | 403 for all; a fork succeeded |
| Delayed bodies | Eight kinds of request whose last chunk followed the token's expiry | 401 for all |
| Unstored cluster version | A full disk at the rise | The node refused its clients; the control passed |
| Abandoned archives | 100 clients beside 800 operations a second, one run each | Workers used 0.15 CPUs, and 0.47 in release 0.5. Neither refused a session at that rate |
| Unknown outcomes | The commands that ban a disk | [A 503 after the ban](../bugs/refusal-after-ban.md), now fixed |

The ten mutations of the audit seal and of unknown outcomes each failed their test. The bound on the limiter's waiters, the deleted gates for release 0.4 and the recheck of copying voters were only read,
and exercised by the upgrades.

**Open.** `gitfleet proxy` takes a node's 504 for a refused possible copy for an interruption. It repeats that push eight times, and then says that the cluster is unavailable instead of naming the cause.
