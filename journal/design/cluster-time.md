# Every deadline follows the cluster's time

## Problem

Rows expired by the clocks of a majority, but most deadlines began at the clock of one owner or gateway. A lag therefore shortened every
retention by its length. With one of three clocks 25 hours behind, a keyed commit was applied twice, a dropped commit was collected after 30 s
and a namespace's feed was emptied. With a gateway two years behind, a revoked token worked again within 5 s. No fault test had set a clock back.

## Invariant

A node knows the time as a range that contains the true time if at most one node's clock is wrong, by any amount and from any moment.
A deadline counts from the upper bound and has passed when the lower bound reaches it. `internal/cluster/clock` is the only source.

| Use | Before | Now |
|---|---|---|
| `Command.Time`: idempotency records, garbage marks, feed rows, restore windows, imports | The owner's clock, except for a few commands | `leader.propose` sets the upper bound |
| The restore window of an expired repository | The lower bound | The upper bound |
| Times of events and of landed commits | The worker's clock | The owner passes its time to the worker |
| Verifying a token or a retired key | The gateway's clock | Valid in the whole range, invalid in the whole range, or 503 |
| Minting a token | The gateway's clock | Needs a narrow range, because a token that is too long would outlast its revocation |
| Revoking by id | The gateway's clock | The upper bound of a new sample |
| The overlap of a rotation, and idempotency records in the placement map | The placement leader's clock | Its range |
| The order of a node's processes | Its clock at each start | Never below that of the process in its cached map |
| A TTL that has passed in a backup | The clock of `gitfleet backup restore` | The owner's time |

Certificates between nodes ignore the time, backups are retained by count, and their locks use the store's clock. Timeouts and leases use the monotonic clock.

## Mechanism

Every 4.8 s a node reads the wall clocks of up to four peers to which it is already connected. If a majority agrees with its own within 50 ms and the round
trip, it uses its own. Otherwise it takes the median. The monotonic clock advances the result, so a read takes no lock and no round trip. A request waits for a sample only after a
step of the local wall clock, once in each term of a leader, and to revoke by id. The sample ends as soon as a majority agrees, so a paused former leader does not delay a failover.

With one of three nodes down and one of the other two wrong, there is no median. Each of the two then reports its previous estimate, which a step does not move,
and the range narrows to those. If one has no estimate, because it has just started, the range spans both clocks. Deadlines that begin then end late, and tokens can get 503.

## Options

| Option | Why not |
|---|---|
| Call the existing quorum clock of each shard in `propose` | Gateways and the placement leader have no shard. A new leader has no earlier sample, so a failover beside a fast clock would put deadlines years ahead |
| Never let `Command.Time` decrease in a shard | One fast clock moves the shard into the future for good, and an idle shard's last time is no bound on the present |
| Store durations, and count them down in the log | It changes every stored deadline, needs log entries on idle shards, and does nothing for tokens |
| Prefer the local clock when it agrees with the local monotonic clock | This was my first design for two disagreeing clocks. A resumed VM has stopped both, so it would trust itself. The peer's estimate has to count too |
| Refuse all writes while the range is wide | A late deadline harms less than an outage |

The change needs no cluster version: entries keep their form, and the call that reads a wall clock is that of earlier releases.
An owner of an earlier release still starts deadlines from its own clock.

My first version forgot that a fenced node refuses calls but still votes. A new leader whose only peer was fenced would have refused every write,
so such a node answers the two calls of the clock.

## Limits

A suspension that stops both clocks leaves no local trace. A leader has lost its term by then, and samples again. A gateway does not notice before its next sample,
so for up to about 7 s it judges and mints tokens by the time at which it was suspended.

## Tests

The fault harness steps the clock of a real node and its workers by 2 and by 800 days under load. It redirects `clock_gettime` in those processes, so
it also reaches code that calls `time.Now` directly. A failpoint in the clock package would have missed exactly the bugs above.
Against the code before this change, the harness reports the repeated commit, the collected commit, the emptied feed and the revived token. It missed the feed at first,
because events reach a feed later than the probe waited. The simulation runs `EstimateOffset` and the catalog. Its planted bug, the leader's own clock, breaks each of the four promises.
