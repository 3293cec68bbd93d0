# Bugs planted by someone who wrote neither the code nor its tests

## Problem

All 358 changes in `test/rules` were caught, but their author had also written the tests. The target was that an independent
reader plants ten new safety bugs and CI catches them all. **No round met it: 22 of 50 bugs were caught at the first try.**
A [sixth round](#round-6) by another reader missed it too, with 8 of 11, and so did a [seventh](#round-7) by a third reader, with 8 of 10,
and an [eighth](#round-8) by a fourth, with 7 of 10.

## Method

Each round was written down before it ran. Rounds 1 and 2 were chosen together, before any test or rule was read. Nine of those
twenty repeated a change in `test/rules` and were replaced, and later rounds avoided that list too. The score therefore measures
what the list omits, and understates the share of all plausible bugs that is caught. Rounds 3 to 5 each followed the new tests of the one before.

A bug was applied with `go test -overlay`. The tests of its package and its nearest users ran first, and then any end-to-end tests
of its feature. The whole CI did not run for each bug, and one that only a random fault run might catch counts as a survivor.

| Round | Caught by package tests | Caught only end to end | Survived |
| --- | --- | --- | --- |
| 1 | 6 | 0 | 4 |
| 2 | 2 | 2 | 6 |
| 3 | 4 | 2 | 4 |
| 4 | 4 | 0 | 6 |
| 5 | 2 | 0 | 8 |

## The bugs

| Round | Bug | Sequence that breaks a promise | Caught |
| --- | --- | --- | --- |
| 1 | Advertisements are not recorded by token | A report is lost, another client rewinds and lists the ref, and the resent push applies again (P2) | Yes |
| 1 | A snapshot does not send its index with a request for a database | The source loses its disk and reports every repository as released, so a copy has no databases (P8) | **No** |
| 1 | Ending a restore window ignores the phase | It races with a restore and deletes the live repository (P1) | Yes |
| 1 | One applied entry marks all dispatched ones as applied | A new leader with a backlog answers a read from old state (P3) | **No** |
| 1 | A log segment whose first batch failed stays listed | Its release deletes its successor of the same name (P1) | Yes |
| 1 | A broadcast omits a leader that no peer reaches | A revocation is acknowledged without that shard (P8) | Yes |
| 1 | A removal is confirmed although no quorum stored it | A cut-off leader lets a new voter destroy its replica (P1) | **No** |
| 1 | Appended pages overwrite the journal | A crash before the header is written loses the journal (P1) | Yes |
| 1 | A large pack is not checked against a collection in its batch | The push is acknowledged without its parent commit (P1) | **No** |
| 1 | The key of a history search omits its root | A fork at an old commit reads the blobs of a later one (P4) | Yes |
| 2 | Idempotency keys are not compared within a batch | A write, its reversal and its retry share a batch (P2) | **No** |
| 2 | A frozen lineage accepts a later version of a kept ancestor | A merge adds a layer that the release of pins has not counted (P5) | **No** |
| 2 | An extent is forgotten after four failed copies | A replica without the pack replaces its last holder (P1) | End to end |
| 2 | A repeated pull accepts the file of a failed sync | The second copy of a push vanishes in a power loss (P1) | **No** |
| 2 | A push through a proxy is refused with 429 | Its original was applied (P6) | **No** |
| 2 | A failed checkpoint truncates the journal | The log no longer has those effects (P1) | **No** |
| 2 | A landing ignores its expected tip | Two merges on one tip both win (P2) | End to end |
| 2 | A collection ignores the delta bases of blobs | A concurrent thin push becomes unreadable (P1) | Yes |
| 2 | A voter that is merely down is exempted | An old disk votes without the only current report (P8) | **No** |
| 2 | The update history accepts a gap | A resent push is not recognized (P2) | Yes |
| 3 | A former replica is redundant once the owner has restored its pack | It is destroyed, and one copy remains (P1) | **No** |
| 3 | Replicas do not learn that a pack is no longer lost | They count as copies without it (P1) | End to end |
| 3 | A checkpoint stores only the first 4 MiB of effects | The log is truncated (P1) | End to end |
| 3 | A slow push with an unknown outcome is "not applied" | It commits (P6) | Yes |
| 3 | A failed read of the idempotency record is a refusal | The write before it was applied (P6) | **No** |
| 3 | A single effect of a dropped history is kept | It hides the push that has its sequence number (P1) | Yes |
| 3 | A node agrees to a promotion without the shard's lock | It is promoted while it destroys the replica (P1) | **No** |
| 3 | A collection does not check the refs again | A ref names removed garbage (P1) | Yes |
| 3 | A listing forgets the failed shards of its first round | A partial page claims to be complete (P8) | **No** |
| 3 | A parent inside a pushed pack counts as visible | A push that includes a hidden commit gains its tree (P4) | Yes |
| 4 | Refs are cached although their proposal failed | An aborted push is advertised (P6) | **No** |
| 4 | A push is applied if the search for its original fails | A worker dies during a resend (P2) | **No** |
| 4 | A restore does not check that the name is free | It displaces a live repository (P1) | Yes |
| 4 | A copy that does not fit on the disk counts as done | The full replica replaces a holder (P1) | **No** |
| 4 | A snapshot is installed during a checkpoint | The checkpoint overwrites the snapshot's catalog (P8) | **No** |
| 4 | Verification skips row extents | A damaged database is copied as intact (P1) | Yes |
| 4 | Concurrent loads of a layer ignore its version | A fork gets a later version of its parent (P4) | Yes |
| 4 | Any push with a landing skips the check for copies | Its other updates apply twice (P2) | **No** |
| 4 | Ref runs are exported in the wrong order | A fork advertises inherited values instead of its own (P3) | Yes |
| 4 | Recreating a shard ignores a leaving replica | The only remaining data is discarded (P1) | **No** |
| 5 | A fetch counts as the advertisement of a push | The same token fetches between a rewind and a resend (P2) | **No** |
| 5 | An atomic push must be in the history completely | A resend of more than 4,096 updates is reported as rejected (P2) | **No** |
| 5 | The floor of the attempt records is one too low | An applied attempt is resolved as aborted, and repeated (P2) | **No** |
| 5 | A snapshot skips a damaged database if another replica is unreachable | The new copy lacks a database that still exists (P8) | **No** |
| 5 | One exempted voter exempts both | A change to two voters commits without the only one that remains (P8) | **No** |
| 5 | Pruning follows a collection that is later than the checkpoint | The newest version is removed (P1) | Yes |
| 5 | A revocation reports only its last try | It is refused after an unanswered try applied it (P6) | **No** |
| 5 | A rejected update from the parent changes the lineage | The parent's later commits become readable (P4) | Yes |
| 5 | A merge falls back to a pack after any error | It is sent again after an unknown outcome (P2) | **No** |
| 5 | A sweep does not check again that an extent is retired | It removes the copy that a pull has just confirmed (P1) | **No** |

## Results

Each of the 28 survivors, and each bug that only an end-to-end test caught, now has a direct test and a change in `test/rules`.
The score did not rise from round to round, so further gaps are likely. Most survivors were in the branch for a failed call, or
needed two operations in one batch. The model tests, such as `TestHost_collectionsMatchModel`, caught bugs that nobody had listed.
The next step is therefore a test that fails each call of the owner, the replica and the gateway in turn, as `durabletest` does for syncs.

One end-to-end failure first looked like a catch, but was a fault of the unchanged code. If the log was truncated between two
checkpoints, an idle node never dropped its last segment, which kept collected objects on its disk. Commit ef605c5 fixes that.

## Round 6

This round ran on ff937f3, after the tests that [fail each call](failed-calls.md). It has one bug for each of eleven areas, chosen
before any test was read. Four repeated a change in `test/rules` and were replaced before the first run.
**CI caught 8 of 11 at the first try**, seven of them with tests under `internal/`.

| Area | Bug | Sequence that breaks a promise | Caught by |
| --- | --- | --- | --- |
| Replication | A recovering replica compares only the index of a log with its floor | A rolled-back voter elects a longer log of an older term (P1) | The simulation |
| Log | A batch is not synced if asynchronous I/O is unavailable | The kernel refuses it, and power is lost after the acknowledgment (P1) | `wal` |
| Packs | A replica counts as a holder although its copy of the spool failed | The owner has the only copy, and loses its disk (P1) | `owner` |
| Removal | The check for copies is content with a majority of reports | The replacement lacks a pack and is silent, so a holder is removed and destroyed (P1) | **Nothing** |
| Resent pushes | The catalog records the last rewind instead of the first | A copy follows the rewind of its ref and a deletion of another (P2) | `owner` |
| Reads | Any error is returned without its term report | A deposed leader answers 404 for a new repository (P3) | `router` |
| Pins | A fork is reported as released without a confirmed read | A deposed leader does not know a new fork, whose pin is then dropped (P5) | `owner` |
| Collection | Only the newest concurrent pack is checked for dependencies | The first of two concurrent pushes needs collected objects (P1) | The model test of `actor` |
| Landing | A rebase drops the pushed pack although the push has another update | That update loses its commit. A later check rejected it, so the observed effect was only a wrong rejection | `test/product` |
| Tokens | A revocation by id lasts for the default lifetime | A token with a longer lifetime works again after 31 days | **Nothing** |
| Backup | A deletion skips a kept manifest that it cannot read | One read of the store fails, and that backup's bundles are deleted | **Nothing** |

The four bugs that passed their package tests were built into one server. It ran `test`, `test/product`, `test/backup`,
`test/operations`, `test/largepush` and `test/faults`, but not the suites for upgrades, storms and Kubernetes, or the race detector.

Those four and the first bug now have direct tests and changes in `test/rules`. The three gaps had different causes. The test of
copies had two voters, of which a majority is all. The backup store failed each write in turn, but no read. No test looked at the expiry that a gateway gives to a revocation.

## Round 7

This round ran on 4340525. Ten bugs were chosen before any test was read. Seven of them repeated a change in `test/rules` and
were replaced before the first run. **CI caught 8 of 10 at the first try**, all with tests under `internal/`.

| Bug | Sequence that breaks a promise | Caught by |
| --- | --- | --- |
| An asynchronous sync keeps the descriptor of its first segment | The log starts a segment, a push is acknowledged, and power is lost (P1) | **Nothing** |
| A database that is created with a journal is not synced | The log is truncated, and power is lost (P1) | `repodb` |
| A deletion searches only the newest inherited run | A fork deletes a ref of its grandparent, and the ref returns (P2) | `layer` |
| Refs are cached under the log index instead of the sequence number | A former leader returns and advertises its old refs (P3) | `owner` |
| A merge of packs treats the last restricted pack as visible | Flattening copies the parent's later commits into a fork (P4) | The model tests of `actor` |
| A fetch does not check its `shallow` lines for hidden commits | A client names a later commit of the parent, and unshallows it (P4) | **Nothing** |
| Removing an update pin releases the version of the first pin | A sibling that was forked at that version loses it (P5) | `catalog` |
| New ref names are checked after the decision to accept a push | An atomic push beyond the ref limit is refused, but partly applied (P6) | `actor` |
| The limit of cgroup version 2 is written to `memory.high` | A worker exceeds 128 MB (P7) | `cgroup`, by a test of reading limits |
| The voters that confirm reads are published once in a term | A demoted voter confirms a read of a deposed leader (P8) | `multiraft/core` |

The two survivors were built into one server, which ran `test`, `test/product`, `test/operations` and `test/faults`. The tests of
the asynchronous sync never started a second segment, and those of hidden commits named them only in `want` and `have` lines.

### Mechanical mutations

Conditions were fixed to one value, and statements were deleted, one at a time. This covered most files of `housekeeping`, `actor`,
`layer`, `repodb`, `chunkcache` and `storage/backup`, without the conditions `err != nil`. Only the tests of those packages ran, on a busy machine.

| Result of 1,432 mutations | Count |
| --- | --- |
| A test failed | 717 |
| A test timed out, which load alone can cause | 53 |
| Every test that reached it passed | 172 |
| No test of those packages reached it | 254 |
| Undecided after 2.5 s of tests | 236 |

Most of the remaining mutations change only costs or limits. The guards of data among them, and among the earlier survivors in
the placement reconciler, led to the rules in `test/rules/testdata/rare_states.txt`. These guards got their direct tests only after round 8:

- An update from the parent needs the delta bases of the fork's packs.
- The reduced pack of a large landing is checked against a collection.
- A database whose events are pruned is not rewound.
- A restore fails for the forks of a failed ancestor, and splits large steps.

### A fault at the rise of the cluster version

A new owner can learn of cluster version 3 later than its predecessor. It applied a push with the predecessor's marker, and a
rewind of that push, without recording the rewind. After learning of the version, it would have applied a resent copy too.
It now answers such a push with `unavailable` until it knows the version. Raising the version instead would trust a client's input.

## Round 8

This round ran on 1a37877. Ten bugs were chosen before any test was read. Six of them repeated an earlier bug or a change in
`test/rules`, and so did one of their replacements. Another, an unreported read error in the log, was dropped because the rule for
stale disks may hide it. All were replaced before the first run. **CI caught 7 of 10 at the first try**, each in the bug's own package.

| Bug | Sequence that breaks a promise | Caught by |
| --- | --- | --- |
| A reduced pack and its landed pack share an ordinal | A large squash is backed up, and the restore silently keeps one of the two packs (P1) | **Nothing** |
| Errors of `sync_file_range` are ignored | It consumes the report of a failed writeback, so the later sync confirms a pack that is not on the disk (P1) | **Nothing** |
| A refused atomic push marks only its stale update | The other updates are reported as applied, and are lost (P2) | `actor` |
| A leader counts its own term report as a second vote | It is cut off, and answers a read after its successor has acknowledged a push (P3) | `multiraft/core` |
| An update from the parent drops the fork's tag list | The tags that the fork has kept lose their objects (P4) | `actor` |
| A recovery asks only the forks whose parent is in the recovered shard | A direct pin on an older ancestor is not restored (P5) | `owner` |
| A failed broadcast of a revocation is a refusal | One shard is overloaded after others have applied it (P6) | `router` |
| A failure to attach a worker to its cgroup is ignored | The kernel refuses a new group, and the worker runs without a limit (P7) | **Nothing** |
| A rewind does not restore retired packs | A forced recovery drops a compaction, whose inputs stay retired (P8) | `repodb` |
| The extent scan of any catalog counts for the current one | A scan ends after a snapshot is installed, and the replica counts as a copy without the new packs (P8) | `replica` |

The three survivors were built into one tree. It ran the tests of the storage, shard, gateway and node packages, and `test`,
`test/product`, `test/backup`, `test/operations`, `test/largepush` and `test/faults`, but not the suites for upgrades, storms and
Kubernetes, or the race detector. The shared ordinal lost nothing in a restart or in the one compaction that was tried; the loss
was shown with the model cluster of `storage/backup`.

Two tests failed for other reasons. One builds an earlier commit, which the copied tree lacked.
`TestSessionWithMidSizedPushes_livesInItsDatabase` saw no repair of a database, which also happened without the bugs under load.
It killed the nodes once their databases had grown, often before the checkpoints had written the catalogs. Such a replica reads
rows from its log and never sees the damage. The test now waits for the checkpoints. Two earlier guesses were wrong: that the owner
had the intact copy, and that only retired packs were damaged.

Two of the survivors were again in the branch for a failed call. All three, their neighboring guards and the four guards that round 7
left open now have direct tests, and changes in `test/rules/testdata/staged_data.txt`.

## Changes to existing fault tests since 679e562

| Change | Verdict |
| --- | --- |
| `requireNoFailures` exempted every push through the lossy proxy | Too wide, because it also hid refusals by healthy nodes. Now only an unknown outcome after a withheld report is exempt |
| It exempted every probe that was taken for a resent push | Too wide. The checker now requires another probe of that commit in that repository |
| Four loops and two actions were added to the workload | The older actions lost 1.6% of their rate, which the default of 122 per second restores. A seed now gives another sequence |
| `dropWrites` first commits a write that needs the survivor | As strict. A forced recovery never promised to keep what only the lost replicas had synced, and no assertion changed |
| Test clusters have no restore window | As strict. It is the behavior that those tests were written for; with a window, a deleted parent would never be collected |
| The fault harness has a restore window of 3 s | Collection starts 3 s later, and the run still requires it to finish. The checker accepts any `NotFound` for a restore, which only direct tests cover |
| Waits count unknown shards; the liveness check also fetches | Stricter |
| `TestDatabase_shrinksOnceItsPinsAreGone` uses 34 larger pushes | The assertions are unchanged |
| A stall that most nodes share never makes one faulty, and a first fault ends with its stall | Changed behavior, asserted as exactly as before |
| The client reports an unknown outcome for a rejection after an unanswered try | Changed behavior, and the test has six cases instead of three |
