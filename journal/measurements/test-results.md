# Results of long test runs

[Testing](../../docs/contributing.md) describes the fault harness and the simulation.

## The check on b767599

That commit still had the [change of relays](../bugs/relays-lengthen-handshake-queue.md) that was then undone. The harness ran seed 4101 with all 56 kinds of fault on eight cores that it shared with other work, and **failed**.
Under `overload`, 3,705 pushes reached their client's timeout of 30 s, and the search for a linearization of the repository that the bursts share timed out. So that repository's history is undecided.
No other check of the 1,362,007 operations had a violation.

`overload` alone was then run for comparison:

| Cores | 5a15ead | 51943bc |
| --- | --- | --- |
| Four, with eight busy loops | Failed likewise | Failed likewise |
| Eight, partly beside other tests | Passed | Failed likewise |
| Eight idle ones | Passed twice | Passed twice |

The timeout covers a whole command, including the workload's own wait until every client has its advertisement. In three instrumented runs on starved cores, the pushes that timed out had on average spent 7 to 13 s
on the advertisement and 11 to 16 s in that wait, which left 5 to 11 s for the node. The test was not changed.

## The check on d36c303

The runs shared one machine with 32 cores, whose load average was between 12 and 70.

| Run | Size | Result |
| --- | --- | --- |
| The harness, seed 4101, all 56 kinds of fault | 542,796 operations | Passed |
| The simulation | 5,000 histories | Passed |
| Three histories of 240 s on three and five nodes, with the load and checker of an independent model-run test | 186,132 operations | No violation |

That checker is not part of the project. Its search for an order of creations and deletions stopped at its limit for three names. It tolerates a 500 after an injected
disk error, and unknown outcomes if a branch is rewound or a repository is replaced during a push.

Seed 4101 had also passed on 16b266a, with 977,696 operations, and 5,000 simulated histories on 1fc7e55.

## The check on fffb84b to 2922d62

Up to five runs shared eight cores of a machine whose load average was between 30 and 120. Every fault was injected.
"Before" names a build of that change before its last rebase.

| Commit | Run | Faults | Operations | Result |
| --- | --- | --- | --- | --- |
| fffb84b | Seeds 8100, 8101 | The 56 kinds, 28 each | 206,456; 89,073 | Passed |
| fffb84b | Seed 8102 | 2 of 5 `blocked-port` | | [**Failed**](../bugs/stream-behind-firewall.md) |
| fffb84b | Seed 8103 | 8 `force-recover` | 36,852 | [**Failed**](../bugs/recorded-dropped-write.md) |
| fffb84b | Simulation, seeds 8,100,001 to 8,106,000 | | | Passed |
| Before 6eed5fe | Seed 8102 | 15 `blocked-port` | 84,988 | Passed |
| Before 6eed5fe | Seeds 8104, 8105, without the fix for 8103 | 10 `force-recover` each | 46,545; 44,260 | Passed |
| Before 18bdaf4 | Seed 8103, on one core | 8 `force-recover` | 50,409 | Passed |
| Before 18bdaf4 | Seed 7211, with d757fc2 reverted | 13 | 75,947 | Passed |
| f22d585 | Seeds 8110, 8111, with `--actors-per-worker=1` | The 56 kinds, 28 each | 297,384; 83,727 | Passed |
| f22d585 | Seeds 8120, 8121 | The 56 kinds, 28 each | 479,443; 78,975 | **8120 failed** |
| 2922d62 | Simulation, seeds 8,120,001 to 8,123,000 | | | Passed |

**Seed 8120** had one violation: the search for a linearization of the repository of `overload` exceeded its minute. In that fault, which kills no node, 1,721 pushes and 4,784 reads
lost their connection, beside 14,790 refused pushes. [The cause is fixed.](../bugs/evicted-connections.md) A separate check of each ref of that repository found one chain of values, with every
acknowledged push and no refused one, and no stale read. It does not check the order across refs. The harness is unchanged.

**Seed 7211** drew from all kinds, because those of its first run are not recorded. It ended with about 730 written repositories. A run of 28 faults reached about 1,870,
and passed every liveness check, within 7.4 s, and the audit. It was stopped for disk space before its history was checked.

**Simulation seed 7,233,561** passes on fffb84b, without a fix for it. On 5c1499f it fails, and passes once `isPresumedMember` also consults the placement map,
which supports the explanation below. The simulation is unchanged.

**One actor for each worker** failed no check, and only runs with `overload` or `full-disk` had refusals, as with shared workers. Three replicas of 30,000 sessions did not fit in the available 7 GB, so
`bench session --sessions 30000 --zipf 0 --batch-setup --files 32 --commits 5 --clients 256` ran on one node for 30 s, without TLS. Nothing failed or was refused.
An operation took 1,027 µs of server CPU, against 1,003 µs in shared workers, in one run each. No open loop was run.

**Refusals of hidden objects.** In a restricted fork of 3,000 commits, the first request for a hidden blob took 139 and 167 ms in two runs. The medians of 150 were
0.80 and 1.04 ms, against 0.77 and 1.02 ms for unknown ids. A first request for an unknown id was not timed. Nothing was changed: equal times need a walk of the history for every unknown id.

**Not tried:** the 19 s stall of [the soak](soak.md) and its growth of memory, the repair on 128 nodes, and a hang in the queue of derivations.

## The check on 67738af to 65fa5a4

### Power losses

Five 2-core virtual machines ran three clusters at once, with 80 shards each, `--cgroup=off` and `--restore-window 15s`. A sixth ran `faultload`.
Cluster A had `--cpus 1 --checkpoint-bytes 1MiB`. B had 2 MiB, and three of its nodes always synced the log asynchronously. C had 16 MiB and `--grace-period 4s`.
When sampled, a node held up to 41 databases above 512 KiB, whose pages are appended in place.

| Commit | Seeds and rates of A, B, C | Faults | Operations |
| --- | --- | --- | --- |
| 67738af | 7101 to 7103; 25, 300, 60 | Power loss of all 11 times, and of one 13 times | 27,418; 170,858; 50,295 |
| 10c682f | 7111 to 7113; 25, 180, 50 | Power loss of all 7 times, each with an emptied disk; 12 partitions, 9 of them one-way; 2 pauses; 2 slow disks | 34,783; 148,761; 56,390 |
| 5584b0a | 7121 to 7123; 15, 200, 50 | Power loss of all 9 times, 6 with an emptied disk and one in a partition; of two 9 times; of one once. Two disks and one link were always slow | 19,531; 127,006; 42,023 |

No history had a violation, no node exited or reported a damaged log or database, and the final deletion left no database or extent on any node.
Emptying one disk after a power loss of all machines requires two durable copies of each acknowledged write, although a leader defers its own sync.
A busy repository went over 15 s without a push only when two or more machines stayed down that long: at most 28.5 s, for an outage of 22.7 s.
A fourth cluster was the control: `no-fsync` had 488 violations in the first round, and `no-journal-fsync` had 43 in the second.

| Observation | Result |
| --- | --- |
| No push of the workload had between 192 KiB and 1 MiB, and `faultload` accepted a 404 for any restore | Both were corrected before the first run |
| Git printed `Authentication failed` for a valid token, which the checker ignores | The three cases that were traced ended at a power loss. Git 2.39 prints that if the connection is reset after the 401 challenge, as a mock server confirmed |
| Five times, a node refused requests for up to 2 s with `makes no progress on its connections` | **Open.** Four were 5 s after a one-CPU node started on an empty disk, and one was on the slow link. The probe's dials probably exceeded their 2 s behind the repair, but that is not confirmed |
| The log had repository ids as arrays of bytes, and plain text from workers | Fixed |

### One machine

The load average of its 32 cores was between 45 and 175.

| Commit | Run | Faults | Operations | Result |
| --- | --- | --- | --- | --- |
| 173b990 | Harness, seed 7201 | 12 removals, replacements and forced recoveries | 77,494 | Passed |
| 41eb179 | Harness, seeds 7210 and 7211, together on three cores | 28; 23 of 28 | 242,515; 386,430 | **7211 failed** |
| 1a37877 | Harness, seed 7220, on two cores that other runs shared | 15 of the short schedule | | **Failed** |
| 65fa5a4 | Harness, seeds 7230 to 7235 | The 56 kinds, 9 or 10 each. `failed-sync` wrongly logged `NOT INJECTED`, because its node had exited on the injected errors | 47,231; 96,252; 201,078; 50,791; 72,673; 69,823 | Passed |
| 65fa5a4 | Simulation, seeds 7,230,001 to 7,260,000 | | | **7,233,561 failed** |

**Seeds 7211 and 7220** failed *liveness*, although the last attempt was acknowledged. That check pushes to every repository through every node within a minute,
and the workload adds about two temporary repositories for each that it deletes. Seed 7211 had 1,968 instead of the intended 24, so it needed about 9,800 pushes.
In that minute 8,077 were answered, none failed, and the slowest took 3.9 s. Seed 7220 had about 600 repositories, and its history was not checked.
The workload now deletes as many as it adds. Ten short schedules on two cores each then passed (seeds 1, 7220 and 7241 to 7248), and the slowest check took 12.3 s.
A failed run saves its history while requests are still running. So a recheck of 7211 reports one read, in its last second, of a push that was not recorded yet.

**Simulation seed 7,233,561** left a shard without a leader, through an error of the simulation, which is meant to damage one disk at a time.
It rolled a joining replica's disk back to empty, crashed all nodes, and lost another machine of that shard 0.4 s later. `isPresumedMember` reads only the applied membership,
and the restarted replicas had not applied the join again, so the first damage counted as repaired. Two of four voters remained, and a removal is ignored beside an empty disk by design.
The simulation is unchanged.

### Review of 4340525

It sets `minSurvivorCount` to 1, so a plain removal is refused in more cases and accepted in no new one. The changed unit test is stricter, and asserts both sides of the bound.
`TestLostShardIsRecreated` now follows the new documented order and keeps all its assertions. It passed ten of ten runs beside seed 7201.

## The check on 25c419a and 8513613

Each harness run had two cores of one shared 32-core machine, whose load average was between 20 and 240. It used the default rate,
five nodes and cgroups, and every fault was injected. 8513613 differs from 25c419a in code only by the fix for seed 3,173,071.

| Commit | Run | Faults | Operations | Result |
| --- | --- | --- | --- | --- |
| 99b7fd2 | Harness, seeds 3110, 3111, 3112 | The 55 kinds: 18, 19, 18 | 60,313; 85,706; 250,845 | **3111 failed** |
| 99b7fd2 | Simulation, seeds 3,110,001 to 3,114,000 | | | Passed |
| 04e15c1 | Harness, seed 3120, from here on with the added checks | 10, with two of `force-recover` | 30,737 | Passed |
| 9501969 | Harness, seed 1 | The 16 of the short schedule | 119,206 | Passed |
| 9501969 | Harness, seed 3130 | 14 of 24, on processes and disks | 102,893 | **Failed** |
| 3f9fbb5 | Harness, seeds 3150 to 3155 | The 55 kinds, 9 or 10 each | 24,228; 31,054; 21,863; 124,855; 54,860; 49,649 | Passed |
| 3f9fbb5 | Simulation, seeds 3,150,001 to 3,154,000 | | | Passed |
| e8614af | Planted `no-read-index`, `no-expected-seq`, `refuse-unresolved-write`, seed 3160 | 1 each | | All caught; the others were not run |
| 25c419a | Harness, seeds 3170 to 3175 | The 55 kinds, 9 or 10 each | 354,237; 40,122; 41,495; 27,991; 36,307; 17,149 | Passed |
| 25c419a | Simulation, seeds 3,170,001 to 3,174,000 | | | **3,173,071 failed** |
| 8513613 | Harness, seed 3180 | 10 stops and kills, also after a loss | 76,535 | Passed |
| 8513613 | Harness, seed 3181, three nodes | 12, on processes and disks | 12,930 | Passed |
| 8513613 | Simulation, seeds 3,170,001 to 3,180,000 | | | Passed |

No history had a wrong answer, and every run but 3130 reached the final deletion and freed all its files. `overload` had 29,803 pushes
refused. Seeds 3130, 3150 and 3153 ran with `GITFLEET_UNREACHABLE_RETENTION=30s`; what the daily collection removed there was not counted.

**Simulation seed 3,173,071 found a bug.** A node was stopped at the moment when the idle leader of its shard was lost. It should have
waited for a heartbeat from that leader or for its demotion, but took the credit for an omitted heartbeat for a real one. It stopped after 0.6 s,
and the shard then waited for the lost machine. 8513613 counts only heartbeats that arrived; see `TestIdleNode_doesNotStopOnTheOmittedHeartbeatOfALostVoter`.

**Seed 3111** failed *no failure* in `no-workers`. A client deleted a ref, restored it and deleted it again, and the owner changed between the
advertisement and the POST of the last push. The new owner reported an unknown outcome, because it cannot distinguish that request from a
[resent copy](../design/resent-pushes.md), which `TestPush_copyIsRecognizedByNextOwner` forbids it to apply. **The system is unchanged, and this remains a gap in P10**:
closing it needs replicated advertisements. The check now allows one such answer in a fault, and only after an identical update.

**Seed 3130** timed out after `hung-disk`, while waiting two minutes for four moves to end. Every shard had three copies. Tasks on the
machine were stalled on I/O for up to 87% of the time, and the node on the loop image had 20 more syncs of 1 to 7 s and became faulty four more times.
Each time that it returned from the dead state, the planner gave it replicas again. The saved history has no violation, but lacks the final audit.
A node that was faulty now reports its space as limited for a doubling time, as one whose disk was full already did. In a model where a node fails
whenever it has replicas, it is refilled 6 times in an hour instead of once in every grace period.

### Gaps in the checks that were closed

| Before | Now |
| --- | --- |
| Any restore could get 404 | Not within the restore window, until the first `low-disk-space` of a run |
| Landings were seen only in the final log, so a stale read, a lost landing that was repeated, or a merge that dropped a file passed | Landed files are read back through a random node, and the final tree must have one for each commit |
| No derived token was used | The token that a namespace token minted must end with it |
| Landings that `force-recover` drops by design would have counted as lost | Nothing lands in that period |
| The patches `no-read-index` and `no-fsync` no longer applied | They do |

A run without a restore window, with `keep_derived=true` and with misplaced landed files reported violations of all three kinds.

### Promises that no recorded history checks

| Promise | What is missing |
| --- | --- |
| P1 after a power loss | Torn blocks and most lost directory entries, which the virtual machines do not produce |
| P7 | The cgroup files are read between faults only, and two owners are noticed only by their effects |
| P9 | The workload has no abusive neighbour whose victims are checked |
| Landing | Conflicts, merges of lines, `expected_tip`, the feed's events, a resent landing after a rewind, and landings that a forced recovery drops |
| Restore | Settings, restoring after an expiry or a reuse of the name, and purging |
| Collection | That an unreachable object stays for the retention period, that the daily collection removes it, `retaining_forks`, and that collected bytes leave the disk while the repository exists |
| Tokens and retries | Token expiry, `read_repos`, feeds of a revoked token, and replays that are older than 300 requests |
| Failover | That a kill or pause does not reach clients. *No failure* covers only the partial failures |

## Independent review of changed tests, from e6fe616 to 6721651

| Change | Verdict |
| --- | --- |
| The simulation requires sleep at the end, reuses bases and plants one more bug | Stricter. It now plans at the newest cluster version, so no history covers a planner without `Former` |
| `syncfs` is delayed and failed like `fsync`; three faults of repairs, `slow-node` and the busy repository are new | Stricter. The busy repository now needs a batch pack before each fault |
| Seven planted bugs follow moved code | Each still plants the same bug, and a new test notices an outdated patch |
| `TestProxies_hideTheLossOfANode` excused every REST commit with `outcome_unknown` | **Weaker than the promise**: it also excused a proxy that gave up. It now excuses only a repetition that got 409. My first pattern failed a run, because the client truncates the message before that status, so the proxy now names the status first |
| The message for a repeated probe changed, and the checker's pattern did not | **Weaker**: [that check was inactive](../bugs/ban-after-damaged-records.md#the-unknown-outcome-during-no-workers). It is restored |

## Independent review of changed tests, on ff937f3

| Commit | Change | Verdict |
| --- | --- | --- |
| 2cc2f26 | A restored repository may be reported as missing while another one has its name | As strict as is right. The workload records the successor's 403 as `NotFound`, and other repositories have the same rule. A 404 while the restored one has the name still fails |
| 724cbdb | Four harness faults and the operations tests remove a node with `accept_data_loss` | As strict for safety: the checker excuses no lost write for it. Each has a second failure, so a plain removal may be refused. The removal of a node that is only cut off stays plain |
| 724cbdb | Two tests of exemptions are deleted | Their mechanisms are gone. An operations test and a fault of the simulation cover their sequence |
| 872f481 | The test of lost reports adds a push between the rewind and the copy | Stricter. The other changes are renames and additions. The design had [four gaps](../design/resent-pushes.md#faults-that-a-review-found) |
| e2bda0d | Pruning is expected earlier, and `TestDatabase_shrinksOnceItsPinsAreGone` waits for its compaction | As strict. The threshold is still asserted on both sides. The wait does not hide the fault: without it, six of six runs passed, three at a time |
| c81029b | A `rebase` or `squash` from the parent may copy its update | Changed behavior. The bound is the update's size plus the former 4 KiB, and four rounds of the former sizes must still copy nothing |

A plain `remove` then ran on clusters of five and six nodes under pushes of up to 12 MB, forks and collections. The nine sequences combined a lagging
replica with an old or empty disk, a pause, a drain and restarts. In 17 rounds, 16 removals got 409 and 5 succeeded. After the stopped nodes had
returned, all 2,234 acknowledged refs were present, and every clone passed its object checks.

**Four of those removals succeeded although the node probably had the only copy of writes.** Only one other replica was reachable with data, and such a shard
does not prevent a removal. It waited for the node and lost nothing, but an operator might have erased the disk. With `minSurvivorCount` at 1, both
sequences got 409, and the recovery from three lost machines worked if `force-recover` came first. 4340525 adopted that order.

## The check on 5c07db8

All runs used virtual machines with 4 or 8 vCPUs. The harness ran with `-rate 250` and cgroups.

| Run | Faults | Operations | Result |
| --- | --- | --- | --- |
| Harness, seeds 2309 to 2316, each with half of the 47 kinds | 188 | 1,382,247 | Six passed; 2314 and 2316 failed |
| Harness, seed 1401 | 47 | 384,131 | Passed |
| `faultload --rate 300`, 5 machines | Power loss of all 4 times and of one 3 times, 15 partitions, 5 pauses | 152,492 | No violation; longest stall 3.2 s |
| The same, 3 machines | Power loss of all 3 times and of one 4 times, 15 partitions | 157,253 | No violation; longest stall 2.1 s |
| Simulation, seeds 2,300,001 to 2,500,000 | | | No violation |

`overload` had 38,894 pushes refused after their pack was sent. The slowest liveness check of the first eight seeds took 8 s.
Shortly before, the 8 planted bugs of the harness and the 9 patches of the simulation were all caught.

**Seed 2314** reported 61 violations, through an error of the harness. `force-recover` selected the shards that would be rolled
back while a node was ready but still listed as dead. That node then joined shard 3, which kept its quorum and lost nothing, but
the checker expected a loss. With shard 3 held to the full promises, the same history has no violation. The fault now waits until
every member is live.

**Seed 2316** had no violation, but after everything was deleted one replica kept the 16,412-byte database of a fork. The fork had
expired while that node was killed and restarted in `stale-voter`. **The cause is not confirmed.** Only the transfer of a
snapshot removes a database that the catalog no longer names. It listed the directory before the copy, during which a checkpoint of
the previous state could still create one. It now lists it at the installation. That race was found by reading, and not reproduced.

## Bugs that seed 1401 found

- A moving shard has four voters. After the loss of one, the other three were full copies, so the status called the shard healthy
  before the demotion, and a restart at that moment waited for the lost node. The status now counts an unreachable voter.
- With that fixed, three REST writes got 504 during one broken link. Their gateway had just started, so it sent the base index 0, whose
  attempt records were gone, and an unanswered attempt could not be resolved. A gateway now asks the leader for an index if its own
  is older than 30 s. That costs such a write one round trip. A push gets the index with its advertisement.

The runs below precede these fixes.

## One machine

Seeds 1401, 1542, 1804 and 1805 with `-faults 47 -rate 250` ran on AMD EPYC guests with 8 vCPUs. The last three had
141 faults, 784,113 operations and no violation, and each node kept at most 11 MiB outside its bounded cache after
everything was deleted. `overload` caused no refusal on these machines, so it did not test P6.

**Seed 1401 failed** *liveness* in its 45th fault, `kill-after-loss`, and its history was not checked. A node was lost during a
move of shard 0, and the others were killed 1.9 s later, before its demotion. Shard 0 then waited for it; see
[Not promised](../../docs/guarantees.md#not-promised). The other shards served.

| Fault on the owner | Samples | Median time to the next acknowledged push | Maximum |
| --- | --- | --- | --- |
| Kill | 8 | 1.2 s | 1.3 s |
| Pause | 8 | 1.3 s | 1.4 s |
| Cut-off | 4 | 1.3 s | 1.3 s |

Each sample is one busy repository of that owner, pushed to through another node. With a stalled handshake between
nodes, which costs 0b2bdf3 6.4 s, five failovers took 1.2 to 2.3 s.

## Separate machines

`faultload --rate 300` ran against 8-core virtual machines with 16 shards and `--cgroup=off
--checkpoint-bytes 1MiB --grace-period 6s`, which makes checkpoints frequent. Neither run had a violation.
The machines' traffic passes through tunnels.

| Nodes | Operations | Faults | Longest time without an acknowledged push to a busy repository |
| --- | --- | --- | --- |
| 5 | 175,899 | 16 power losses of one machine; 11 full, one-way or partial partitions; 7 pauses | Under 2 s |
| 3 | 98,843 | Power loss of all machines four times, of both voters once, and of one machine twice; 5 partitions | 4.1 s |

A power loss here kills the processes without closing their connections and drops unsynced file
data. It tears no 4 KiB block, and any fsync saves all renames, so **the syncs of directories are
not tested**.

## Planted bugs

Each planted bug is a patch in `test/faults/testdata`, built with `go build -overlay`:

| Patch | Caught by |
| --- | --- |
| `no-read-index` | *Linearizability*, *content* |
| `no-expected-seq`, which also bypasses the write queue | *Single winner*, *linearizability*, *event feed* |
| `trust-stale-disk` | *Linearizability*, *single winner* |
| `early-unpin` | *Content* |
| `refuse-unresolved-write` | *Never applied*, *linearizability* |
| `omit-stored-push` | *Content* |
| `skip-pin-claims` | *Content* |
| `skip-journal-append` | *Content*, after 7 and 11 restarts of all nodes in two runs. The bugs above needed one fault. |

Three patches are applied with `git apply`, because the local harness cannot expose them:

| Patch | Caught by |
| --- | --- |
| `no-fsync`, with two power losses of all machines | 280 violations of six checks, among them *linearizability* and *single winner* |
| `no-journal-fsync`, with the same power losses | 6 violations of *content* |
| `ignore-reported-term` | P3 in 2 of 300 [simulated histories](../../docs/contributing.md#the-fault-harness) |

## Faults of the simulation

Messages are lost, duplicated, delayed and reordered. Links are cut or held in one or both directions, and
half of those get a relay after 1.4 s. Nodes pause, hand over, declare themselves unhealthy, or crash alone or
together and lose unsynced writes. Their clocks run at different rates. Disks stall, are emptied or rolled back,
and lose log records or checkpoints; only one node at a time has lost durable data. Checkpoints and snapshots
fail. Nodes are drained or declared dead, so replicas move, and a node that is only cut off is removed by mistake.
Some faults are aimed at elections, demotions, membership steps and snapshots.

Five of six histories end with a fault that stays in force:

| Fault | Required |
| --- | --- |
| A machine is lost amid the other faults, others crash with it, and it is removed | Every shard commits a write |
| A machine is lost. Others stop cleanly at once, or crash 6 s later | The same, without an operator |
| A link is cut, and one of its ends restarts | Every shard has its three voters |

## Checks of the simulation

| Promise | Check | Planted bug that it detects |
| --- | --- | --- |
| P1 | All replicas apply the same entries with the same outcomes | Acknowledging before the sync; trusting a stale disk; exempting a voter after a timeout |
| P2 | One push wins on each sequence number | Ignoring the expected sequence number |
| P3 | A read includes everything acknowledged or read before it started | Reading without ReadIndex; not comparing the term report with the expected one |
| P4 | A fork pins at least what was acknowledged before it started | |
| P5 | Every layer that a readable repository inherits is pinned | Releasing a pin early |
| P6 | No attempt is both refused and applied | |
| P7 | A term has one leader | |
| P8 | Within 60 s without faults, every shard matches its placement; deleting everything leaves no record | |
| P10 | The requirements above, within 60 s | Stopping before a demotion; never relaying |

Nine more bugs, in the replication core's rules for lost voters, are patches in `test/faults/testdata/simulation`.
`go test ./test/faults -run BySimulation -planted` checks that a scripted scenario or a history catches each.

Seeds 1 to 100,000 show no violation. They contain 7.6 million pushes, 2.6 million crashes, 938,000 snapshots,
303,000 demotions, 892,000 promotions, 427,000 losses of durable data, 67,000 lost machines, 114,000 mistaken
removals and 2.9 million relayed batches. They take 80 CPU minutes on a busy AMD EPYC guest with `GOGC=800`.

## Summary of the runs up to 06eae7c

[These runs](test-results.md) passed the checks above. So did runs of 5c1499f's predecessors, which
nevertheless lost acknowledged writes in races that the workload does not exercise. [Known issues](../../docs/known-issues.md) lists the bugs that remain.

| Commit | Run | Faults | Size |
|---|---|---|---|
| fffb84b | The harness, two seeds | All 56 kinds | 295,529 operations |
| f22d585 | The harness, one seed | 28 kinds | 78,975 operations |
| f22d585 | Two seeds with `--actors-per-worker=1` | All 56 kinds | 381,111 operations |
| d36c303 | The harness, seed 4101 | All 56 kinds | 542,796 operations |
| 0751a39 | Seed 5101 with one actor for each worker | All 56 kinds | 500,815 operations |
| d36c303 | The simulation | | 5,000 histories |
| 67738af, 10c682f, 5584b0a | `faultload` on five separate 2-core virtual machines, before 5c1499f | 27 power losses of all machines, 9 of two and 14 of one; emptied and slow disks, partitions and pauses | 677,065 operations |

The operations include the refusals of `overload`. Those power losses drop unsynced file data, but tear no 4 KiB block, and rarely lose a directory entry.

A run of the other 28 kinds on f22d585 **failed**. Under `overload`, 1,721 pushes lost their connection instead of getting 429, and the search for a
linearization of that repository timed out. [The cause](../bugs/evicted-connections.md) of the lost connections is fixed.
Seed 4101 with 56 faults on 1fc7e55 **failed** too: of 475,290 operations, one applied push got 429. That is [fixed](../bugs/evicted-push-copy.md).
Seed 4101 on b767599 **failed** on eight shared cores: pushes of `overload` reached the timeout of their client, and the search for one repository timed out.
The rest of its 1,362,007 operations had no violation, and `overload` [passes on idle cores](test-results.md#the-check-on-b767599).

An earlier version once left a 16 KB database of an expired fork on one replica. [One such race](../bugs/released-database-copy.md) is fixed,
but it is not confirmed as the cause.

## After the redesigns of cluster version 5

| Commit | Run | Result |
|---|---|---|
| baddac7 | The harness, seed 4101, 59 faults, on 12 shared cores | Passed, with 554,137 operations |
| 861bb29, 7ac0521 | 11 histories of an independent recorder, about 510,000 operations | No lost write or wrong answer. One commit [got 503](../bugs/interrupted-content-read.md) while workers were killed. The search for a linearization of one repository did not end, so that history is undecided |
| 813a9df | The same recorder, four histories | Two were clean. One stopped early at the recorder's own disk limit, without a violation. One reported a search that omitted a holder, but that object had been unreachable for 11.7 s under a retention of 6 s, and the next prune found it already collected |
| 813a9df | Every mutation of the safety rules | Two survived, each masked by another check: a source's own size check, and an earlier `RecordPins`. Both tests now reach their rule |
| 4bf5cf6 and later | The default schedule | Failed in `sole-pack-holder` several times: first because a forced removal now awaits every member, and then for an [unstored removal](../bugs/removal-unknown-after-outage.md) |

## The reproductions of earlier bugs on 6b3df79

163 independent scripts, each of which once showed a bug or a limit, ran six at a time on four cores of an overloaded machine. 141 held unchanged.
The other 22:

| Scripts | First result | Decision |
| --- | --- | --- |
| Six with `force-recover SHARD` | No set-up, or a failure | They hold with `--lost`. The pushes of returning old nodes now come back through a salvage. Three that had passed although that command failed also hold with it |
| Two rolling upgrades from 679e562 | No set-up | They hold from 06eae7c |
| Two that repeat a push | No set-up | They hold once their client follows the redirect |
| `nginx_resends_delete` | No set-up | Its first branch became the default. It holds with `default_branch` |
| `amended_copy_suppresses_original` | A failure | An amended merge keeps the original as a parent. It holds with `landing=rebase`, as do three other scripts of landings |
| `expiry_lacks_audit_record` | One of 2,730 log lines was missing | It holds on the stored records, and then also requires exactly one |
| Two that need a certain version of git | A failure, and no set-up | They hold with 2.56 and 2.51 |
| `hot_repository_stalls_its_namespace` | One request took 2.8 s, above 2 s | Unchanged and alone on its cores, the slowest took 0.1 s |
| Two with a compaction during a collection | The runner's timeout of 500 s | Unchanged, they hold on dac0d40 in 314 and 358 s |
| `correlated_failures` | Shards wait after overlapping failures | That is not promised. No push was lost |
| `purged_forks_block_checkpoints_by_oom` | Its set-up was not checkpointed in 120 s, three times | It waits for the shared disk, and 06eae7c was as slow beside it. With 480 s for the set-up and the same checks, it holds on dac0d40 in 198 s |
| `repair_delays_sessions`, `cpu_loss` | A p99 of 877 ms against 59 ms; no set-up | **Undecided.** Both measure latency, and were not repeated on a quiet machine |

On dac0d40, 193 of the 671 mutations of the safety rules ran, and each failed its test. They include all 145 whose line had changed since 813a9df. The other 478 ran [later](#every-mutation-of-the-safety-rules).

### The independent check of those decisions

A reviewer who wrote neither the changes nor the adapted scripts compared each with its original. Every run is a single one, on 2fbaadd unless another commit is named.

| Script | Verdict | Evidence |
| --- | --- | --- |
| `returning_nodes_lose_pushes` | As strict as the new promise, that each push is in the cluster or in a salvage | It fails for 8 of 8 pushes if the salvaged disks are copies from before them. It would pass without any acknowledged push, and accepts either salvage, so a stricter copy required all 8 as branch tips in both. That holds |
| The four scripts of landings | As strict, for `landing=rebase` | Their checks are unchanged, and all fail on 5c1499f, where replaying was the default. Keep running the originals too, because the copies no longer cover the default |
| `amended_copy_suppresses_original`, unchanged | It still fails, as intended | The client removes a file by amending a merge commit. For Git that reverts an ancestor, and a landing must not restore it |
| `expiry_lacks_audit_record` | Stricter for records, and no longer a check of log lines | It fails on a build that omits one record in 256. The line was lost in a clean restart, although the manual named only crashes. The manual is corrected |
| `purged_forks_block_checkpoints_by_oom` | The check of OOM kills is as strict. **The longer wait is rejected** | It still fails on 5c1499f, with 20 to 24 OOM kills on each node. But the 120 s had exposed [a real regression](../bugs/pruning-memory.md#the-checkpoints-of-those-updates-took-minutes), which 480 s hides. Use the original |
| `nginx_resends_delete` | As strict | It fails with the binary and `nginx.conf` of 5c1499f |
| The two that follow the redirect | As strict | Both fail on 5c1499f. The copy of a push goes to the URL of its original |
| The other scripts with `--lost` | As strict | By reading only: their final checks are unchanged, and no older build has that flag |
| `owner_lags_cluster_version` | As strict only through its new check of audit records | By reading only: 06eae7c already has the behavior of its two older checks |
| `compare_omits_line_counts_during_upgrade` | **Obsolete, and no evidence** | Both releases have line counts, so it cannot show its bug. A rolling upgrade from 679e562 is no longer supported |
| `correlated_failures` | It fails only where [availability is not promised](../../docs/guarantees.md#not-promised) | See below |

In `correlated_failures`, the rolling restart and the lost zone blocked nothing, and two losses blocked only the 23 shards of both lost nodes. The two failing scenarios lose a node, and crash others within 1 s of it.
The script ends right after `remove --accept-data-loss`, so it had not checked the blocked repositories for lost pushes. A copy continued for 20 s. In both scenarios every blocked repository
had a replica on the lost node, and after the removal all 96 accepted pushes and none had lost one.

## Every mutation of the safety rules

All 673 mutations ran, in about 50 minutes on four shared cores: 481 on 2fbaadd, and the other 192 on d173a7a. Runs whose build failed, because files of the build cache had been deleted, were repeated.

**One survived:** that of `MayLackPins` in the release of ancestors. Its test could review the lineage before the fork's new replica counted as a copy, which alone keeps the pin.
The mutation then survived 3 of 75 further runs. The test now waits for the copy, and catches it in 200 of 200 runs. All five mutations of that rule were repeated on d173a7a.

Each of the others failed its test, one of them by a panic. Each ran once, so another such race could have been missed. The unmutated tests were not run beside them.
