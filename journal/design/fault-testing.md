# Fault testing on real processes

## Problem

The simulation runs the replication and catalog code, but no socket, worker, SQLite or Pebble
file, and no gateway. The promises are made to clients, so they have to be checked on what clients
see. The harness was written apart from the product, and its checker imports no server code.

## Design

**Open loop.** With a fixed number of clients and random nodes, every client soon waits on the
paused node and the load stops exactly when it matters. Actions therefore start at a fixed rate.
This also exposes stale reads: a paused owner accumulates requests that started after its
successor's first writes. A build without ReadIndex gave 12 non-linearizable names in one such fault.

**One model per name.** Its state is the repository id and four refs, so a push races with a
deletion or a reuse of the name in one search. A fork is a creation under its own name and a read
under its parent's, in the same interval.

**Keeping the search small.** A failover leaves about a hundred requests on one repository in
flight, and Porcupine is exponential in those. The workload never returns a repository to an
earlier state, which allows three reductions that lose nothing:

- Of all reads with one result, only the first to end and the last to start constrain the order.
- A lost race, or a 404 for a repository id, stays true, so it is placed at its end.
- An unanswered write either takes effect or is placed after a final step. It is never a no-op in between.

The price is that a ref which returns to an earlier commit is not tested.

**Partitions** use one TCP proxy in front of each node, which needs no privileges. The proxy must
know who dialed. The first version searched `/proc/net/tcp`, which took 0.44 s a read with 81,000
sockets on the machine, and failovers under a partition measured up to 3.8 s. It now asks `sock_diag`.

## Bugs found in the product

| Bug | How it showed | Fix and regression test |
| --- | --- | --- |
| **A repository expired early.** A leader extrapolated the voters' time with its monotonic clock for up to 30 s. That clock stops while a machine is suspended, so new TTLs were short by the suspension. | The test machine happened to be suspended for 17 s. A fork made afterwards with a TTL of 4 s was gone after 0.4 s. | Sample again in each term and after a step of the wall clock; refuse a TTL without a majority's clocks. `TestQuorumClock_samplesAgainAfterSuspension` |
| **A damaged catalog lost rows silently.** Pebble takes a damaged end of its manifest for a torn write, drops the table recorded there, and replays later writes. The replica then had a current Raft position on top of missing rows, so the stale-disk rule saw nothing. | Suspected while reading how the catalog opens, after the next bug. Truncating each file at six sizes reproduced it at four sizes of the manifest. No random run had shown it. | Each checkpoint replaces its predecessor's link key, and a gap sets the catalog aside. `TestOpen_neverLoadsCheckpointWithMissingRows` |
| **A truncated catalog table kept the node from starting.** Pebble does not mark that error as corruption. | `corrupt-catalog` | It counts as damage. Same test. |
| **A refused revocation was applied.** A namespace token is revoked in every shard; if one was unavailable, the answer was 503. An unanswered single-shard attempt had the same flaw. | Two seeds: a token failed although every revocation so far had been refused. | 504 once any shard may have applied it. `TestRevokeToken_refusesOnlyIfNothingWasApplied` |
| **Files outlived their replica.** A read of a destroyed replica's extent looked like damage and started a repair, which copied the extent back. Nothing collects a shard without a group. | Two files remained after everything was deleted. | Every 15 s such shards are opened, and then destroyed with the usual checks. `TestFilesOfUnassignedShardsAreRemoved` |
| **A lagging replica reported damage.** Asked for a database at a seq that it had not applied, it answered `Corrupt`. One damaged copy and two lagging peers then counted as a loss on every replica, and a snapshot could be installed without the database. | Reading the code. No run showed it. | It answers `Unavailable`. `TestStore_serveDatabase_reportsNoDamageWhileLagging` |
| **The chunk cache exceeded its limit.** Eviction did not count the files' block tables. | One run of 36 partitions ended 23 KB above 64 MiB. | They are counted. `TestCache_countsBlockTablesAgainstMaxBytes` |

A 503 also often said only "not the serving leader", because the last retry had reached a
follower. The router now reports the last error that is not a redirect.

## Separate machines

Power loss, partitions, clock jumps and full file systems on five virtual machines, alone and
overlapping, caused no violation. A build without `fdatasync` in the log caused 424 in 45 s, so the
power losses did drop data. [test-results.md](../measurements/test-results.md#separate-machines) has the latest figures.

- **A missing sync was found by reading, and has no test.** These machines save all directory
  changes at any fsync, so I read the code that creates directories. A snapshot or repair created
  `repos/SHARD` without syncing its parents; only a checkpoint did. They now share one function.
- **A full disk does not move ownership.** The watermark refuses writes before they reach the log,
  and the log recycles its segments, so the owner can stay leader while it answers 429. One busy
  repository accepted almost no push for the 10 s of the fault although both other replicas had
  space. [full-disks.md](full-disks.md) has the later fix.

## Wrong guesses

- **The first violations were the checker's.** It did not know the origin or the refs of a fork
  whose creation was unanswered or had no Idempotency-Key, and took commits inherited through one
  for leaks.
- **The first correction of that was too lenient.** It let the first read fix such a fork's refs. In
  a separate review, five invalid histories passed: a stale and an empty fork of each kind, and a
  later commit of the parent in an unanswered fork. Nothing is pushed to these forks, so the checker
  now takes their refs from the snapshot of a fork of them and compares those with the parent's.
  Five saved histories still passed. One that is never forked is never read, and stays unchecked.
- **One expiry came 104 ms early without a suspension.** I blamed a delayed goroutine, and closed
  that gap too. The logs then showed the wall clock gaining 5 ms a second on the monotonic one.
  The step threshold went from 100 ms to 20 ms.
- **Single faults hardly test refusals.** The gateway hides them: 75 faults gave one 503 and no
  504. `combined` outlasts the gateway's 10 s, and the first runs with it found the revocation bug.
- **Killing an owner hardly tests an applied but unanswered write.** `refuse-unresolved-write` was
  caught at first, but survived 20 kills in a later run: the kill must fall between replication and
  the response. `lost-response` cuts the link from the owner to a gateway just before a push, and
  caught the bug with its first fault in three runs of three. The real server passed 20 of them.
- **`expected_seq` is a second line of defense.** By my reading, the term fence and one batch at a
  time keep every stale effect out of the log, so the planted bug bypasses the write queue as well.
- **Lost data looks like an outage.** With a pin released early, a fork answers 503 forever, which
  is legal at any one moment. Only the final audit, with its deadline, turns that into a violation.
- **One failover took 42.65 s.** The machine was suspended in the middle of it and was slow for
  half a minute afterwards. Two other test clusters acknowledged no push in the same period.
- **A malformed response counted as an outage.** `omit-stored-push` produced hundreds of invalid `ACK`
  lines and survived 20 faults. A complete but malformed response is now a violation.
- **A deletion hid lost data.** With `no-journal-fsync`, the nodes logged databases that were damaged on
  every replica, and the checker passed. The workload deleted a repository even if the preceding read
  had failed. It now leaves that repository to the audit, and the same seed gave 6 violations.
- **`deposed-owner` does not test term reports.** The isolated owner receives no request from another
  gateway, so `ignore-reported-term` survived 20 of them. The simulation catches it.
- **A patch that applies may not compile.** `early-unpin` called a method that had been renamed.
- **One gateway took 6.4 s to follow a failover,** a second after a split had healed. That equals the
  transport's silence timeout plus its handshake timeout, so I suspect a stalled handshake with the new
  owner. 108 more cut-offs among splits, with a trace of the router's tries, did not reproduce it.
  A later test forced that state: at the cut-off, the proxy held the gateway's connections to both followers,
  and those opened in the next 2.5 s. 0b2bdf3 then took 2.7, 2.9, 3.4, 6.0 and 6.4 s, because it has one dial
  to a peer at a time, and gives its handshake 5 s. With a relay dialed beside a slow handshake, the same five
  faults took 1.2 to 2.3 s. So the mechanism is confirmed and removed. What stalled that one handshake is unknown.

## Not covered

Torn blocks and lost directory entries in a power loss, sustained overload,
SHA-256 repositories, `PATCH`, `force-recover`, and corruption while a node is running.

## The behavior in release 0.5

### The fault harness

`test/faults` runs five nodes under an open-loop workload of every kind of request, injects faults, and checks the record of all
requests and responses. A seed fixes the order of faults and actions, but not their timing. Three of the clients run the installed git.
One fetches and pushes. Another loses the report of each push while a second client rewinds, deletes or recreates the ref. The third lands
commits, often twice, with a revert or a change of the setting `landing` in between, on a branch into which forks are merged and from which another fork updates.
Further clients race first pushes in both object formats, and check the default branch and the format that each repository adopts.

```sh
go test ./test/faults -v -timeout 1h -run Promises -seed 11 -faults 55 -rate 250   # also -kinds, -nodes, -proxies, -repositories, -grace-period, -artifacts
go test ./test/faults -v -timeout 1h -run Planted -planted -rate 250               # must catch each patch in testdata
GITFLEET_TOKEN=... go run ./test/faults/faultload --urls URL,URL --duration 5m     # any cluster; also --restore-window. --history rechecks a file
```

| Faults | `-kinds` |
|---|---|
| Processes | `kill-owner`, `kill-all`, `kill-repeatedly`, `kill-during-repair`, `kill-workers`, `worker-oom`, `hung-workers`, `no-workers`, `interrupt-huge-push`, `pause-owner`, `slow-node`, `restart`, `maintenance`, `replace-node` |
| Network | `isolate-owner`, `cut-off`, `deposed-owner`, `split`, `one-way`, `one-link`, `lost-response`, `random-links`, `link-down`, `flapping-link`, `blocked-dials`, `blocked-port` |
| Disks | `empty-disk`, `old-disk`, `torn-snapshot`, `return-with-bases`, `unverified-voter`, `slow-disk`, `failed-sync`, `full-disk`, `hung-disk`, `failing-directory`, `low-disk-space`, and `corrupt-` `databases`, `blobs`, `cache`, `log`, `catalog` or `placement` |
| Overlapping | `stop-after-loss`, `kill-after-loss`, `remove-after-loss`, `two-links`, `link-and-restart`, `loss-after-return`, `loss-after-hang`, `remove-after-return`, `remove-running`, `stale-voter`, `sole-pack-holder`, `combined` |
| Correlated | `all-dials-fail`, `all-dials-slow`, `all-disks-stall`, `pause-all`, `restart-half`. They take `-correlated-duration` and `-recovery-timeout` |
| Clocks | `clock-behind`, `clock-ahead`, `clock-and-failover`. They step the clock of one node by 2 or 800 days, inside its processes, and need amd64 |
| Other | `overload`, `force-recover` |

`slow-disk`, `failed-sync` and `all-disks-stall` need `strace`, `hung-disk` root and `worker-oom` a cgroup;
otherwise the log says `NOT INJECTED`, and the test fails if the variable `CI` is set. Power loss needs separate machines. Instead, the tests of each package that stores data
trace its syncs of files and directories with `strace`, through `storage/durable/durabletest`. They need permission to use `ptrace`.

| Check | Rule |
|---|---|
| Linearizability | Porcupine finds one order for each name's writes, reads, expiries and fork snapshots |
| Single winner | No two acknowledged updates replace the same value |
| Never applied | No commit of a refused push is visible |
| At most once | A push whose report is lost takes effect once or never, and git calls it rejected or refused only if it never does |
| Fork isolation | Of relatives' commits, only inherited ones are found by id |
| Content | Packs have exactly the required objects, and survivors pass `git fsck --full --strict` |
| Liveness | During a lasting fault, every repository accepts a push through every ready node within a minute |
| No failure | During a partial failure, healthy nodes fail no request, except with 429 or for a [repeated ref update](../../docs/guarantees.md#not-promised) |
| Landing | An acknowledged landing is readable through any node and is on the branch once, with its file unless it was reverted. A refused one is absent |
| Restore | A restore within the window succeeds, and brings back the refs |
| Collection | After `--prune now`, an unreachable commit is readable only in earlier forks. Deleting everything frees the disks |
| Deadlines | After a clock step, a keyed commit is replayed, a dropped commit is readable, the feed is whole, and every node judges tokens rightly |
| Idempotency, revocation, event feed | As promised |

The harness does not check P9, merge conflicts, the daily collection, and [some smaller promises](../../journal/measurements/test-results.md#promises-that-no-recorded-history-checks).

### The simulation

`internal/cluster/simulation` runs the production replication core, catalog and planner on virtual time, with three to six nodes.
Network, disks, clients and the sequencing of requests are models. Git, extents and the placement map's replication are absent.
A seed determines 20 s of message, clock, crash and disk faults. Further histories step one wall clock by days or years.
Planted bugs verify its checks of P1 to P8, P10 and deadlines.

```sh
go test ./internal/cluster/simulation -run keepsPromises -timeout 0 -histories 100000
go test ./internal/cluster/simulation -run keepsPromises -v -seed 42 -histories 1 -print-events
go test ./test/faults -run BySimulation -planted
```

### Results

| Commit | Run | Faults | Size |
|---|---|---|---|
| baddac7 | The harness, with `-seed 4101 -faults 59 -rate 250` | 59 | 554,137 operations |
| 67738af, 10c682f, 5584b0a | `faultload` on five separate 2-core virtual machines, before 5c1499f | 27 power losses of all machines, 9 of two and 14 of one; emptied and slow disks, partitions and pauses | 677,065 operations |

Both passed the checks above. So did runs of earlier releases, which nevertheless lost acknowledged writes in races that the workload does not
exercise. The operations include the refusals of `overload`. Those power losses drop unsynced file data, but tear no 4 KiB block, and rarely lose a
directory entry. The journal has [every run](../../journal/measurements/test-results.md), also the failed ones, and [known issues](../../docs/known-issues.md) the bugs that remain.
