# Journal

An entry records one decision: the problem, each option with its numbers, and what failed. It describes the code
of its time, and [the manual](../README.md#documentation) describes today's.

`go test ./test/docs -update` generates this index from the titles.

## Design

- [Accepting connections on a large node](design/acceptors.md)
- [Admission control](design/admission-control.md)
- [Checkpoints that append pages](design/appended-pages.md)
- [Resolving an unanswered write](design/attempts.md)
- [Audit records are stored by the entry that makes the change](design/audit-log.md)
- [Readers publish the seal of the audit log in one shard](design/audit-order.md)
- [Leaders seal the audit log in memory, within a reservation](design/audit-seal-reservation.md)
- [Which programs may handle a backup](design/backup-versions.md)
- [Backup](design/backup.md)
- [A forced recovery names the lost nodes and bans their disks](design/banned-disks.md)
- [Batch packs](design/batch-packs.md)
- [Disk writes of an evaluation batch](design/batch-writes.md)
- [Batched and yielding checkpoints](design/batched-checkpoints.md)
- [The benchmark](design/benchmark.md)
- [No reachability bitmaps](design/bitmaps.md)
- [Borrowed stamps: pushes that post to the first URL after a redirect](design/borrowed-stamps.md)
- [Work that grew with a shard, a parent's pins or a history](design/bounded-apply.md)
- [Requests that visit all shards are charged, bounded and ended by a final error](design/broadcast-admission.md)
- [Requests that touch every shard](design/broadcasts.md)
- [Old bugs that stay, and why](design/bugs-without-a-fix.md)
- [Where requests wait beside busy neighbours](design/busy-neighbours.md)
- [Busy repositories](design/busy-repositories.md)
- [The catalog: an overlay above Pebble](design/catalog.md)
- [Reloading the TLS certificate](design/certificate-reload.md)
- [Chunk cache](design/chunk-cache.md)
- [Chunked rows](design/chunked-rows.md)
- [The cost between accept and the router](design/client-path.md)
- [Small operations during clones](design/clone-pacing.md)
- [Every deadline follows the cluster's time](design/cluster-time.md)
- [Upgrades and the cluster version](design/cluster-version.md)
- [More repositories than fit in memory](design/cold-repositories.md)
- [Compaction and flattening](design/compaction-and-flattening.md)
- [What counts as a copy](design/complete-copies.md)
- [Conditions were checked only before the proposal](design/conditions-at-commit.md)
- [Content API](design/content-api.md)
- [Deferred repair](design/deferred-repair.md)
- [Running under systemd, in containers and behind proxies](design/deployment.md)
- [Pack plans and derived clones](design/derived-clones.md)
- [Every large file reserves its space while it is written](design/disk-reservations.md)
- [A version stays on disk only while a fork reads it](design/erased-bytes.md)
- [Large packs as files](design/extent-files.md)
- [Damage to extents](design/extent-integrity.md)
- [Failing each call of a write in turn](design/failed-calls.md)
- [Disks that partly fail](design/failing-disks.md)
- [Fault testing on real processes](design/fault-testing.md)
- [Keepalives during a fetch](design/fetch-keepalives.md)
- [The first push chooses the default branch and the object format](design/first-push-settings.md)
- [Five voters for shard 0](design/five-voters.md)
- [Flaky tests](design/flaky-tests.md)
- [Forced recovery](design/forced-recovery.md)
- [Forks with several refs](design/fork-refs.md)
- [Updating a fork from its parent](design/fork-updates.md)
- [Slow forks through proxies](design/forks-through-proxies.md)
- [What each cluster version added to the stored formats](design/format-versions.md)
- [Moves beside a full disk](design/full-disks.md)
- [Garbage collection](design/garbage-collection.md)
- [Git over HTTP](design/git-over-http.md)
- [One service beneath every transport](design/git-service.md)
- [The headroom of a busy node's heap](design/heap-headroom.md)
- [One hot repository](design/hot-repository.md)
- [The HTTP fast path](design/http-fast-path.md)
- [One HTTP server](design/http-server.md)
- [Huge pages for the heap of a node](design/huge-pages.md)
- [The push of `repo import`](design/import-push.md)
- [A zlib decoder of our own](design/inflate.md)
- [Checking the result of a rewrite](design/integrity-checks.md)
- [Landing by merge](design/landing-by-merge.md)
- [A series of landings in one pack](design/landing-series.md)
- [Landing without retries](design/landing.md)
- [Namespaces of millions of repositories](design/large-namespaces.md)
- [Large pushes beside small ones](design/large-push-pacing.md)
- [Distributing the layers of a moving parent](design/layer-distribution.md)
- [How a gateway learns of a new leader](design/leader-changes.md)
- [One check of the LFS pointers that a write adds](design/lfs-pointer-check.md)
- [Git LFS objects as pack entries](design/lfs.md)
- [A fair limiter for busy repositories](design/limiter-fairness.md)
- [One limiter](design/limiter.md)
- [Link failures](design/link-failures.md)
- [Listings that do not visit every shard](design/listing-bounds.md)
- [Independent check of commit 963a109](design/liveness-branch.md)
- [Lost and misleading responses](design/lost-responses.md)
- [Lost voters](design/lost-voters.md)
- [Node memory of a push with 50,000 refs](design/many-refs.md)
- [Counting the forks of a token](design/max-forks.md)
- [Finding guards that no test needs](design/mutation-testing.md)
- [The feed of a namespace](design/namespace-feed.md)
- [Daily work without the admin token](design/narrow-tokens.md)
- [New deltas](design/new-deltas.md)
- [Node health](design/node-health.md)
- [Runtime settings and shutdown of a node](design/node-process.md)
- [Erasure: an exact search, and a count that errs only upwards](design/object-search.md)
- [Selecting the objects of a fetch](design/object-selection.md)
- [Object validation](design/object-validation.md)
- [Offset deltas for bases in the same pack](design/offset-deltas.md)
- [Old objects, shallow fetches and the agent session](design/old-objects.md)
- [Small repositories still share a cgroup](design/one-actor-for-each-worker.md)
- [A read that pushes have overtaken](design/overtaken-reads.md)
- [The owner as a kernel and features](design/owner-features.md)
- [Indexing a push in 128 MB](design/pack-indexing.md)
- [Streaming pack plans](design/pack-streaming.md)
- [The placement planner](design/placement-planner.md)
- [Distributing and following the placement map](design/placement-protocol.md)
- [Bugs planted by someone who wrote neither the code nor its tests](design/planted-bugs.md)
- [A proxy on the agents' host](design/proxy.md)
- [Tokens that may change only some refs](design/push-refs.md)
- [Push stamps: an exact identity for a push that could be repeated](design/push-stamps.md)
- [The Python client is generated from the OpenAPI file and from its asynchronous half](design/python-client.md)
- [A queue for writers that race on one branch](design/race-queue.md)
- [Batching syncs and Raft messages](design/raft-batching.md)
- [The Raft executor and its lanes](design/raft-executor.md)
- [Many Raft groups on one node](design/raft-groups.md)
- [The shared Raft log](design/raft-log.md)
- [The reconnection storm](design/reconnection-storm.md)
- [The records of a namespace take a bounded part of each disk](design/record-limits.md)
- [Repositories with many refs, and other expensive requests](design/ref-runs.md)
- [One table of references](design/reference-table.md)
- [The repair's share of a node](design/repair-share.md)
- [The tail during a repair and a return](design/repair-tail.md)
- [The replication protocol and its timeouts](design/replication-protocol.md)
- [Repository databases](design/repository-database.md)
- [Listing repositories](design/repository-list.md)
- [The stages of a slow request](design/request-stages.md)
- [Resent pushes](design/resent-pushes.md)
- [The restore window](design/restore-window.md)
- [Visibility in restricted forks](design/restricted-forks.md)
- [A node that returns after its repair](design/returning-node.md)
- [Commit ranges, single labels, cached archives and import mirrors](design/review-calls.md)
- [Revisions, and agreement with Git](design/revisions.md)
- [A direct test for each safety rule](design/safety-rules.md)
- [Salvage: an ordinary backup from a stopped node](design/salvage.md)
- [What a sandbox's token can do](design/sandbox-access.md)
- [One scheduler](design/scheduler.md)
- [Confirming a read with either follower](design/second-follower.md)
- [When a node takes its second thread](design/second-thread.md)
- [Rotating the secret](design/secret-rotation.md)
- [Merging on the server](design/server-side-merge.md)
- [A database that is ahead of its log is set aside](design/set-aside-databases.md)
- [The parts of a shard, and the path of a cold clone](design/shard-packages.md)
- [What each shortcut is worth](design/shortcuts.md)
- [Sleeping groups](design/sleeping-groups.md)
- [Slow nodes](design/slow-nodes.md)
- [Slow peers and idle connections](design/slow-peers.md)
- [Spare processors for blocking calls](design/spare-processors.md)
- [Stale disks](design/stale-disks.md)
- [A status page that shows nothing false](design/status-page.md)
- [Streaming the databases of a snapshot](design/streamed-repair.md)
- [Ten minutes of ref events](design/surplus-events.md)
- [Confirming a read without a round](design/term-reports.md)
- [The number of threads of a node](design/thread-count.md)
- [Tokens](design/tokens.md)
- [Transport between nodes and workers](design/transport.md)
- [Work that the limiter charged too late or not at all](design/uncharged-work.md)
- [Serving before the scan of the databases](design/unverified-replicas.md)
- [Rolling upgrades only from the previous release](design/upgrade-policy.md)
- [Delta cycles and the protocol version](design/valid-packs.md)
- [Old extent files are verified against their records, and old tokens end with their cluster](design/verifying-old-extent-files.md)
- [Other waits for one particular peer](design/waits-for-one-peer.md)
- [A slow node gives up its clients first](design/withdrawal.md)
- [Slots that bind only while the processors are busy](design/work-conserving-slots.md)
- [Worker CPU in the main job](design/worker-cpu.md)
- [Memory of workers and of a node](design/worker-memory.md)
- [Worker pool](design/worker-pool.md)
- [A saved workspace is one commit with unfiltered files](design/workspaces-as-one-commit.md)
- [Workspaces let git decide, and store two trees](design/workspaces-follow-git.md)
- [Who sequences a repository's writes](design/write-sequencing.md)

## Measurements

- [An independent check of the disk, Git and client fixes of release 0.6](measurements/check-of-disk-and-git-fixes.md)
- [An independent check of batched checkpoints and paced repairs](measurements/checkpoint-and-repair-check.md)
- [`.ci/run` took 44 minutes](measurements/ci-duration.md)
- [An independent check of the core's fixes for release 0.6](measurements/core-fixes-check.md)
- [What the first fixes of release 0.6 cost the main job](measurements/cost-of-release-0.6-fixes.md)
- [Review of the changes to the fault tests since 5c1499f](measurements/fault-test-review.md)
- [Faults at load on nine machines](measurements/faults-on-machines.md)
- [The figures before the final measurements of release 0.5](measurements/figures-before-0.5.md)
- [The cost of the fleet scenario](measurements/fleet-scenario.md)
- [Where the time goes in the main job at full size](measurements/full-size-main-job.md)
- [Growing a default cluster from three machines](measurements/growth-on-machines.md)
- [The cost of one catalog record for each Git landing](measurements/landing-records.md)
- [An independent check of the last fixes for release 0.6](measurements/late-fixes-check.md)
- [The tail of the main job below saturation](measurements/main-job-tail.md)
- [The cost of the main job](measurements/main-job.md)
- [A new user's trial of the manual](measurements/manual-trial.md)
- [The cost of many live sessions](measurements/many-sessions.md)
- [Measurements of release 0b2bdf3](measurements/measurements-0b2bdf3.md)
- [Runs behind the current figures](measurements/measurements.md)
- [The tail of the mixed scenario](measurements/mixed-scenario.md)
- [An independent check of the fixes to recovery and backup](measurements/operator-tools-check.md)
- [The user's peak on 100 servers, with faults](measurements/peak-on-machines.md)
- [What stands between plain git and 1.3 times](measurements/plain-git.md)
- [An independent check of the promises before release 0.5](measurements/promises-before-0.5.md)
- [A check of the proxy's fixes for release 0.6](measurements/proxy-fix-check.md)
- [An independent check of the release of single versions](measurements/purged-ancestors-check.md)
- [An independent check of read confirmation, time and fork keys](measurements/read-confirmation-check.md)
- [Bottlenecks on separate machines](measurements/real-machines.md)
- [The measurements of release 0.5](measurements/release-0.5.md)
- [Comparisons between releases](measurements/release-comparisons.md)
- [The independent reproductions after the first fixes of release 0.6](measurements/reproductions-after-the-first-fixes-of-0.6.md)
- [Release 0b2bdf3 on separate machines](measurements/scale-0b2bdf3.md)
- [The tail and the idle cost on 250 machines](measurements/scale-250-machines.md)
- [Slow nodes and refusals under faults](measurements/slow-node-faults.md)
- [The soak of release 0b2bdf3](measurements/soak-0b2bdf3.md)
- [Keeping resource use level](measurements/soak.md)
- [The tail at the user's peak, before and after the changes to waiting](measurements/tail-on-machines.md)
- [Where the tail comes from on one machine](measurements/tail-on-one-machine.md)
- [Results of long test runs](measurements/test-results.md)
- [An independent check of six late commits of release 0.6](measurements/unchecked-commits-check.md)
- [Three recorded hangs that do not reproduce](measurements/unexplained-stalls.md)
- [What the upgrade tests cover](measurements/upgrade-test-coverage.md)
- [Check of withdrawals and admission](measurements/withdrawal-and-admission-check.md)
- [An independent check of the fixes of workspaces, LFS and imports](measurements/workspace-and-lfs-check.md)

## Bugs

- [Abandoned requests paid for long calls that the limiter had not granted](bugs/abandoned-calls-bypass-limiter.md)
- [Abandoned content reads held the exclusive workers](bugs/abandoned-content-reads.md)
- [Abandoned archives were still built, long after their token was revoked](bugs/abandoned-derived-builds.md)
- [Abandoned reads kept waiting at the gateway, and their repository's requests were refused](bugs/abandoned-reads-wait-at-the-gateway.md)
- [A merge or revert refused an admitted object](bugs/admitted-object-refused.md)
- [The advance of force-recover broke forks, served a pruned secret and repeated a write](bugs/advance-of-force-recover.md)
- [An amended copy suppressed its original](bugs/amended-copy.md)
- [An archive revealed a hidden LFS pointer](bugs/archive-revealed-hidden-lfs-pointer.md)
- [A refresh could not replace `release` by `release/1.0`](bugs/atomic-replacement.md)
- [Forks of one name reached the audit limit after 128 KiB](bugs/audit-limit-of-one-name.md)
- [After a change of leader, the audit log was not oldest first](bugs/audit-log-out-of-order.md)
- [Audit records could fill a disk, hide a parameter and hold a token](bugs/audit-record-contents.md)
- [A repository token could fill the disks with audit records](bugs/audit-records-fill-disks.md)
- [A graceful stop dropped queued audit records](bugs/audit-records-lost-at-exit.md)
- [A crash lost audit records](bugs/audit-records-lost-in-crash.md)
- [A crash lost the audit records of an operation without a quorum](bugs/audit-without-quorum-lost-in-crash.md)
- [An accepted author time broke `git log`](bugs/author-time-zone.md)
- [One wrong response of a bucket made `backup delete` destroy kept backups](bugs/backup-deletion-evidence.md)
- [A page of a backup's listing exceeded the frame limit](bugs/backup-page-exceeds-frame.md)
- [An outage that had just ended made a backup partial](bugs/backup-partial-after-outage.md)
- [Retention kept only damaged backups](bugs/backup-retention-of-damaged-data.md)
- [Faults of a store that a backup command did not survive or report](bugs/backup-store-faults.md)
- [A backup lost data in a program that was older than its writer](bugs/backup-through-older-program.md)
- [The shipped balancers refused requests within the documented limits](bugs/balancers-below-the-limits.md)
- [A rejoined node was banned when its placement directory was damaged](bugs/ban-after-damaged-records.md)
- [Two ways in which a healthy disk was banned](bugs/bans-of-healthy-disks.md)
- [The batch example deleted a fork whose patch it had not collected](bugs/batch-example-broken-body.md)
- [Large pushes to forks stopped the small pushes of their busy parent](bugs/batches-behind-large-pushes.md)
- [A blank or repeated input lifted a limit](bugs/blank-input.md)
- [Blocked log output hung a ready node](bugs/blocked-log-output.md)
- [An expired token worked for as long as it delayed a body](bugs/body-outlives-token.md)
- [One read token could stop the cluster, even after its revocation](bugs/broadcasts-stop-cluster.md)
- [A flaky test of busy repositories](bugs/busy-repositories-test.md)
- [Idle cache files filled a low disk](bugs/cache-on-low-disk.md)
- [Every collection of a repository failed until a restart](bugs/cached-pack-of-abandoned-rewrite.md)
- [The catalog ended a node that had no free descriptor](bugs/catalog-descriptor-exhaustion.md)
- [A large catalog crashed the receiver of its snapshot](bugs/catalog-import-memory.md)
- [A catalog write on a full disk ended the node](bugs/catalog-write-on-full-disk.md)
- [Certificates were loaded late, or too early](bugs/certificate-reloads.md)
- [The fault checker blamed the product for a fork of a dropped collection](bugs/checker-housekeeping-versions.md)
- [A checkpoint's syncs made gateways refuse requests at half load](bugs/checkpoint-holds-processors.md)
- [The pace of checkpoints slowed with each one](bugs/checkpoint-pace-slowed.md)
- [Writes were admitted whose checkpoints did not fit](bugs/checkpoints-of-new-repositories.md)
- [A worker stopped before exec hung its node](bugs/child-stopped-before-exec.md)
- [Commands gave up after a node that was cut off from its peers](bugs/client-isolated-first-node.md)
- [The Go client dropped a key, replaced bytes and skipped URLs](bugs/client-key-text-and-silent-node.md)
- [The clients stayed on a faulty URL, or returned to it](bugs/clients-stay-on-faulty-url.md)
- [With one wrong clock and no third node, the cluster's time widens without bound](bugs/clock-range-widens.md)
- [A collection removed the fork point](bugs/collected-fork-point.md)
- [`retaining_fork_names` named forks without a removed object](bugs/collected-gaps.md)
- [`repo gc` waited forever for a paused node](bugs/collection-on-paused-node.md)
- [A running collection kept a fork from flattening its parent](bugs/collection-prevents-flattening.md)
- [Idempotency records held whole commit messages](bugs/commit-records.md)
- [A compaction that committed after a collection lost a pushed object](bugs/compaction-after-collection.md)
- [`compare` reported another rename than git](bugs/compare-base-name-rename.md)
- [`compare` reported a rename that git does not](bugs/compare-fifth-source.md)
- [`compare` ignored the base name in a tie](bugs/compare-rename-tie.md)
- [`compare` and `diff` answered 404 for the empty tree](bugs/compare-with-empty-tree.md)
- [Concurrent `init` commands split a cluster](bugs/concurrent-init.md)
- [Concurrent `recreate-shard` commands split the cluster](bugs/concurrent-recreations-split-cluster.md)
- [A conflicting landing got 504 in a rolling restart](bugs/conflict-in-rolling-restart.md)
- [A lost compare-and-swap lacked `current_tip`](bugs/conflict-without-current-tip.md)
- [A copy landed although the branch had its original](bugs/copy-below-the-base.md)
- [A count missed a fork that released its parent meanwhile](bugs/count-misses-moved-fork.md)
- [Damaged bases](bugs/damaged-bases.md)
- [A damaged shared clone file was served for a second](bugs/damaged-hot-pack.md)
- [A damaged inode of a directory or temporary file stopped a node](bugs/damaged-inode-at-start.md)
- [A database of a dropped history counted as a copy](bugs/database-ahead-of-log.md)
- [A dead node blocked a rotation](bugs/dead-node-blocks-rotation.md)
- [A dead node with one connection kept shards at two copies](bugs/dead-voter-blocks-promotion.md)
- [A v0 clone failed if the default branch had an overlong name](bugs/default-branch-alias.md)
- [A default branch named `refs/heads/NAME` became `NAME`](bugs/default-branch-with-ref-prefix.md)
- [A merge refused its own default author](bugs/default-merge-author.md)
- [The second push of `repo import --prune` overwrote other pushes](bugs/deferred-pruning-overwrote-push.md)
- [A delayed pre-vote begins an election two terms ahead](bugs/delayed-pre-vote.md)
- [The deletion of a namespace took another one's job for its own](bugs/deletion-job-key.md)
- [A compaction expanded a repository 500 times](bugs/delta-expansion.md)
- [The dirty pages of a checkpoint filled its worker's cgroup](bugs/dirty-checkpoint-pages.md)
- [A transient disk error gave a push 500](bugs/disk-error-status.md)
- [A node that was down kept a shard from adding another](bugs/down-node-delays-learner.md)
- [A drained node received no repair, even as the only destination](bugs/drain-blocks-repair.md)
- [The drain of a node that could not store extents did not end](bugs/drain-of-failing-extent-store.md)
- [A dropped cursor beyond the last write got 400](bugs/dropped-cursor-beyond-last-write.md)
- [Dropped nodes that have removed the survivor keep serving](bugs/dropped-nodes-with-own-placement-leader.md)
- [Expired events ended the retention of a commit](bugs/dropped-targets.md)
- [A second process with a copied name and address kept running](bugs/duplicate-name-and-address.md)
- [A node that was upgraded early stopped every node of 0b2bdf3](bugs/early-node-raises-version.md)
- [An edited, reverted insertion landed again](bugs/edited-insertion-lands-again.md)
- [All seeds on empty disks](bugs/emptied-seeds.md)
- [A commit body of empty changes killed workers](bugs/empty-changes-expand.md)
- [An empty field lifted a restriction](bugs/empty-restrictions.md)
- [Stopping a dropped history with the map's epoch record: undone](bugs/epoch-record-admits-stale-disk.md)
- [The erasure procedure failed in a busy namespace](bugs/erasure-procedure-gaps.md)
- [An escaped slash at the end of a name selected another repository](bugs/escaped-trailing-slash.md)
- [At the connection limit, requests lost their connection instead of getting 429](bugs/evicted-connections.md)
- [The copy of an applied push got 429 at the connection limit](bugs/evicted-push-copy.md)
- [Feeds, renames and conflicts merged names that are not UTF-8](bugs/exact-names-in-responses.md)
- [An expired attempt consumed the upload of a slow push](bugs/expired-attempt-consumes-upload.md)
- [An expiry during a change of leader had no audit record](bugs/expiry-audit-record.md)
- [A delayed body was accepted in the millisecond of its token's expiry](bugs/expiry-millisecond.md)
- [Expiries lost their audit records while the log output was blocked](bugs/expiry-with-blocked-log.md)
- [An extent repair outlived its file store](bugs/extent-repair-outlives-store.md)
- [A failed disk went unnoticed without writes](bugs/failed-idle-disk.md)
- [A failed import hid a deleted repository](bugs/failed-import-cleanup.md)
- [A node that could not store extents gave its shards to a full disk](bugs/failing-extent-store-yields-to-full-disk.md)
- [Lagging replicas reported databases of released repositories as damaged](bugs/false-report-of-damaged-database.md)
- [A clean restart logged that the disk had lost acknowledged entries](bugs/false-report-of-lost-entries.md)
- [A node that started with a fast clock refused valid tokens](bugs/fast-clock-at-start-ends-overlap.md)
- [The fault tests took a withdrawal for a reaction to their fault](bugs/fault-test-took-withdrawal-for-fault.md)
- [A leader with a faulty network demoted a healthy voter](bugs/faulty-leader-demotes-voter.md)
- [The feed of a restored repository could not start at 0](bugs/feed-after-restore.md)
- [An open feed lost the last updates before a deletion](bugs/feed-before-deletion.md)
- [A removal that dropped nothing invalidated namespace cursors](bugs/feed-cursor-after-removal.md)
- [An expired repository cursor got 200](bugs/feed-expired-cursor-status.md)
- [Another namespace's events could expire an idle feed's cursor](bugs/feed-idle-namespace.md)
- [A restricted fork's feed reported its inherited refs](bugs/feed-inherited-refs.md)
- [`cursor=0` could expire on a full namespace feed](bugs/feed-oldest-event.md)
- [Namespace feeds discarded a recreated shard's pushes](bugs/feed-recreated-shard.md)
- [A large clone with a Bearer credential got 401](bugs/fetch-probe.md)
- [The first landing in every fork read a day of replayed commits](bugs/first-landing-in-fork.md)
- [A flipped bit in a chunk's key deleted a pack on every replica](bugs/flipped-chunk-key.md)
- [A flipped version bit was taken for a later release](bugs/flipped-version-bits.md)
- [A forced removal revived a dropped history](bugs/forced-removal-revives-dropped-history.md)
- [A connection of another cluster outlived the check of its id](bugs/foreign-connection-before-map.md)
- [A node on another cluster's data directory](bugs/foreign-data-directory.md)
- [`init` and the recovery of shard 0 revived expired keys](bugs/forgotten-retirements.md)
- [A shallow clone of a fork uploaded its whole tree](bugs/fork-cloned-tips.md)
- [A forced recovery dropped forks from the count of `max_forks`](bugs/fork-counts-lost-in-recovery.md)
- [A new default branch moved the fork point](bugs/fork-point-default-branch.md)
- [Forks of a deep parent waited for its whole collection](bugs/fork-waits-for-collection.md)
- [The fork of a deep chain waits for a copy](bugs/fork-waits-for-flattening.md)
- [A fork of a skipped version lost its packs with its parent](bugs/forks-of-skipped-versions.md)
- [A one-line edit counted as a whole file](bugs/frequent-lines.md)
- [A full backup was superseded by a concurrent one, and was not continued](bugs/full-backup-overlap-and-continuation.md)
- [A full log disk lost the audit records of acknowledged changes](bugs/full-log-disk-loses-audit-records.md)
- [With the log on a full data disk, deletions were refused](bugs/full-log-disk-refuses-deletions.md)
- [A full repository refused LFS objects that it had](bugs/full-repository-refused-stored-lfs-objects.md)
- [A change of the placement leader restarted every grace period](bugs/grace-period-restarts.md)
- [A request that stalled before its gzip header could not be evicted](bugs/gzip-header-before-eviction.md)
- [A healthy fork was told that it can only be deleted](bugs/healthy-fork-reported-lost.md)
- [The refusal of a hidden object takes longer](bugs/hidden-object-timing.md)
- [One hung database file blocked its repository](bugs/hung-database-file.md)
- [Commits in CP932 and other iconv encodings were not converted](bugs/iconv-encoding-names.md)
- [One token could store any number of idempotency records](bugs/idempotency-record-limit.md)
- [An import changed or deleted data that it had not created](bugs/import-changed-other-data.md)
- [An import from a URL failed with `safe.bareRepository=explicit`](bugs/import-explicit-bare.md)
- [A refresh could not rename the default branch `release` to `release/2`](bugs/import-nested-default-branch.md)
- [An import lost LFS objects, sent its token elsewhere, or left changes](bugs/import-of-lfs-objects.md)
- [An import overwrote a repository that took the name meanwhile](bugs/import-overwrote-replacement.md)
- [A restore pinned only one of two versions with the same sequence number](bugs/import-pins-with-one-seq.md)
- [A refresh misjudged whether its push had been sent](bugs/import-proxy-503.md)
- [One lost response failed an import](bugs/import-push-retry.md)
- [A refresh used ambiguous refspecs, and sent history again after an amend](bugs/import-refresh-refspecs.md)
- [A refresh with settings failed in one failover](bugs/import-settings-check-failover.md)
- [`repo import` of a URL failed with the oldest supported git](bugs/import-with-git-2.31.md)
- [A node's first log line joined the incomplete line of its predecessor](bugs/incomplete-log-line.md)
- [A purge of the parent ended the retention in its fork](bugs/inherited-garbage-retention.md)
- [A repeated `init` called a node a member of cluster ""](bugs/init-during-activation.md)
- [`init` reported success on a serving cluster](bugs/init-on-serving-cluster.md)
- [A REST commit got 503 when one worker was killed](bugs/interrupted-content-read.md)
- [An interrupted snapshot destroyed the replica's own versions](bugs/interrupted-snapshots.md)
- [JGit resends a push whose response was lost](bugs/jgit-resends-push.md)
- [JGit gets an unknown outcome for an exceeded quota](bugs/jgit-unknown-rejection.md)
- [The manual promised 409 for a key that is reused on another repository](bugs/key-reuse-in-the-manual.md)
- [Two tests killed the voters before they had stored a demotion's commit](bugs/kill-before-commit-of-demotion.md)
- [A lagging node with a full disk never freed it](bugs/lagging-full-disk.md)
- [A merge above a limit got 409](bugs/landing-limit-status.md)
- [A landing REST commit undid a concurrent mode change](bugs/landing-mode.md)
- [One token could store any number of landing rows](bugs/landing-row-limit.md)
- [Reading a commit of 16 MiB killed workers](bugs/large-commit-json.md)
- [A merge of a large file was refused although nothing was reverted](bugs/large-file-merge-refused.md)
- [The trial merge of large files let a revert be undone](bugs/large-file-trial-undoes-revert.md)
- [Large results of one repository expired the attempts of others](bugs/large-results-expired-attempts.md)
- [A node with one connected peer kept its leaderships](bugs/leader-with-one-connected-peer.md)
- [A learner's epoch deposed the leader of a forced recovery](bugs/learner-epoch.md)
- [A shard whose only copy is a learner](bugs/learner-only-shard.md)
- [One missing database kept a shard at one copy](bugs/learners-without-database.md)
- [A restore through 06eae7c lost LFS objects](bugs/lfs-backup-through-release.md)
- [A merge ignored or miscounted its LFS objects](bugs/lfs-merge-sizes.md)
- [A rejected merge left LFS objects and changed a setting](bugs/lfs-objects-of-rejected-merge.md)
- [The server took other files for LFS pointers than git-lfs does](bugs/lfs-pointer-parser.md)
- [Pushes and merges confused stored LFS pointers with reachable ones](bugs/lfs-pointers-stored-or-reachable.md)
- [An update from the parent lost LFS objects of a fork](bugs/lfs-update-from-parent.md)
- [One namespace's backlog in the limiter took all connections of a node](bugs/limiter-waiters-take-connections.md)
- [`compare` called text files binary during an upgrade](bugs/line-counts-during-upgrade.md)
- [A node that loses large packets is never routed around](bugs/link-drops-large-packets.md)
- [One long branch name broke every pull](bugs/long-ref-component.md)
- [A longer route counts as queue delay (open)](bugs/longer-route-counts-as-delay.md)
- [A node could exit without its fatal message](bugs/lost-fatal-message.md)
- [A restore test sometimes destroyed every copy of its fork](bugs/lost-shard-test-precondition.md)
- [A lost page of a table broke every later clone](bugs/lost-table-pages.md)
- [A failed writeback of a temporary file corrupted all replicas](bugs/lost-temporary-pages.md)
- [With under 1 GiB free, a repository soon refused all writes](bugs/low-disk-blocked-compaction.md)
- [A gateway with a low disk failed large clones](bugs/low-disk-failed-clones.md)
- [One low disk ended the restore windows of its shards](bugs/low-disk-restore-windows.md)
- [A replica with a low disk repeated its snapshot without end](bugs/low-disk-snapshot-loop.md)
- [The manual promised an impossible repair, and the release archive had broken links](bugs/manual-contradicted-the-product.md)
- [The map of a lost recovery replaced the running one](bugs/map-of-lost-recovery.md)
- [A request above a worker's memory invited retries](bugs/memory-limit-status.md)
- [A squash or rebase from a fork always got 503 on a slow disk](bugs/merge-before-installation.md)
- [A merge during a collection got a final 400](bugs/merge-during-collection.md)
- [A merge that raced with a prune was not repeated](bugs/merge-retry-reasons.md)
- [A merging pull landed a reverted change again](bugs/merged-original.md)
- [The verification of old extent files discarded the last copy of a pack](bugs/migration-discarded-last-copy.md)
- [The response to a mint omitted the default `max_forks`](bugs/minted-token-hides-max-forks.md)
- [A mirror push replaced an overlong ref by its alias](bugs/mirror-push-of-alias.md)
- [Ref names that mislead clients, and unprotected refs](bugs/misleading-ref-names.md)
- [The command line misread numbers](bugs/misread-numbers.md)
- [Open: a rejected push gets an unknown outcome while releases are mixed](bugs/mixed-gateways-unknown-outcome.md)
- [A move waits for a node that cannot store extents, even if it drains](bugs/move-waits-for-failing-extent-store.md)
- [Pushes of many commits to new forks waited for seconds on a loaded node](bugs/multi-commit-pushes-wait.md)
- [A firewall test failed on a kernel with Multipath TCP](bugs/multipath-tcp-test-listener.md)
- [A second process takes the name of a seed at which nodes queue](bugs/name-check-in-seed-queue.md)
- [A repeated namespace deletion reported no more repositories](bugs/namespace-deletion-reused-plan.md)
- [A namespace purge left the deleted repositories restorable](bugs/namespace-purge-keeps-deleted.md)
- [A namespace purge ended the window of a concurrent deletion](bugs/namespace-purge-kept-windows.md)
- [A namespace token filled the disks with records that nothing could free](bugs/namespace-records-filled-disks.md)
- [The main job was refused beside six tenants](bugs/neighbour-refusals.md)
- [Behind the shipped nginx, an applied deletion got 503](bugs/nginx-copy-refused.md)
- [Behind the shipped nginx, PUT and DELETE got 502 while a node was dead](bugs/nginx-dead-node.md)
- [The status listed a node that `remove` did not know](bugs/node-of-dropped-history.md)
- [A landing with an old author time reads every later commit](bugs/old-author-date-landing.md)
- [A tree deeper than 2,048 levels passed on top of an old index](bugs/old-index-depth.md)
- [A push with an old stamp stalled its repository](bugs/old-stamp-stalls-repository.md)
- [Caches of open files used every descriptor](bugs/open-file-caches.md)
- [Open limits of tokens, idempotency keys and retries](bugs/open-token-and-retry-limits.md)
- [Merge bases with equal commit times gave other results than git](bugs/order-of-tied-merge-bases.md)
- [Purging a chain of forks left pins without a fork](bugs/orphaned-pins-of-purged-chain.md)
- [Mutations of safety rules that no longer tested anything](bugs/outdated-mutations.md)
- [Overload made a large cluster open connections](bugs/overload-opens-connections.md)
- [Valid concurrent writes got 413](bugs/oversized-write-batch.md)
- [A refused ref left a partial import](bugs/partial-first-import.md)
- [A paused placement leader accepted a retired admin token](bugs/paused-leader-accepts-retired-token.md)
- [A returning node's placement update crashed the survivor at every start](bugs/placement-update-of-dropped-history.md)
- [A copy of a push that reached `gitfleet proxy` was applied twice](bugs/proxy-applied-copies.md)
- [Concurrent pushes with a credential helper failed through the proxy](bugs/proxy-concurrent-helper-pushes.md)
- [The proxy returned one blob under another's ETag](bugs/proxy-continues-another-blob.md)
- [The proxy failed requests on a healthy cluster](bugs/proxy-failed-on-healthy-cluster.md)
- [The proxy hid why a forwarded push was refused](bugs/proxy-hid-refusal.md)
- [A push after a long pre-push hook got 504 from the proxy](bugs/proxy-long-pre-push-hook.md)
- [A proxy that had missed a forced recovery acknowledged pushes on banned nodes](bugs/proxy-missed-recovery.md)
- [Two concurrent forced removals made the proxy fail requests for good](bugs/proxy-pin-alternated.md)
- [The proxy refused a push whose token expired during its upload](bugs/proxy-push-at-token-expiry.md)
- [Clones that waited for the proxy's transfer slots failed, and delayed pushes](bugs/proxy-queued-clones.md)
- [Stalled feeds took the proxy beyond 128 MB](bugs/proxy-stalled-feeds.md)
- [A prune across a failover reported no removed objects](bugs/prune-count-after-failover.md)
- [A prune between two rounds of a protocol v0 fetch failed it](bugs/prune-during-negotiation.md)
- [`repo import --prune` ignored a source without refs](bugs/prune-from-empty-source.md)
- [A prune named forks that lacked the removed objects](bugs/prune-names-older-forks.md)
- [A namespace token's prune sampled only 128 of its own objects](bugs/prune-samples-half.md)
- [An erased LFS file was still served](bugs/pruned-lfs-object-was-served.md)
- [Pruning the refs of purged forks exceeded a worker's memory](bugs/pruning-memory.md)
- [A purge with the id of a deleted repository left it restorable](bugs/purge-with-id-of-deleted-repository.md)
- [Erased bytes stayed on disk although the search found no holder](bugs/purged-bytes-without-a-holder.md)
- [A power loss brought back the database of a purged repository](bugs/purged-database-after-power-loss.md)
- [An expired token could finish a push for hours](bugs/push-after-token-expiry.md)
- [A token with `push_refs` chose the default branch](bugs/push-refs-chose-default-branch.md)
- [Python processes received each other's forks and tokens](bugs/python-client-after-fork.md)
- [The Python client lost cancellations, raised raw TLS errors and hung on a paused node](bugs/python-client-waits.md)
- [`compare` was quadratic for two edited lines](bugs/quadratic-comparison.md)
- [The landing after a merging pull took quadratic work](bugs/quadratic-merging-pull.md)
- [The quota miscounted copied data](bugs/quota-of-copies.md)
- [Copies that 679e562 made counted against the quota](bugs/quota-of-old-copies.md)
- [A race went on without any writer](bugs/race-without-writers.md)
- [A squash that raced with a push published the source's version of a file](bugs/racing-squash.md)
- [A read grant outlived its repository through a fork](bugs/read-grants-through-forks.md)
- [A reverted change landed again after 10,000 commits that were not replayed](bugs/reapplied-after-many-commits.md)
- [`git pull --rebase` landed a reverted change again](bugs/reapplied-commit.md)
- [A rebased commit restores a reverted replay, and no exact rule can refuse it](bugs/rebased-replay.md)
- [The limit of a namespace's records refused keyed deletions of refs](bugs/record-limit-refused-ref-deletions.md)
- [The limit of a namespace's records refused restores, prunes and its deletion](bugs/record-limit-refused-restores.md)
- [A REST write that a forced recovery had dropped was recorded as a success](bugs/recorded-dropped-write.md)
- [A shard that was once recovered blocked its forks whenever it had no leader](bugs/recovered-shard-blocks-forks.md)
- [A finished recovery was reported as still running](bugs/recovery-misses-new-voter.md)
- [A forced recovery through a node with an old map banned a running node](bugs/recovery-through-an-old-map.md)
- [A refused refresh had already changed refs](bugs/refresh-checks-settings-first.md)
- [A refused removal had banned a disk](bugs/refusal-after-ban.md)
- [A refused request was applied](bugs/refusal-after-commit.md)
- [Gateways refused requests while a node returned](bugs/refusals-during-return.md)
- [A creation got 401, but was applied without an audit record](bugs/refused-creation-applied.md)
- [A refused fork consumes its idempotency key](bugs/refused-fork-consumes-key.md)
- [A rejected push let a copy apply after a change of owner](bugs/rejected-push-advertisement.md)
- [Relays lengthen the handshake queue of a slow node](bugs/relays-lengthen-handshake-queue.md)
- [The backup command of 5c1499f omits what cluster version 4 adds](bugs/released-backup-command.md)
- [A repair could leave the database of a deleted repository](bugs/released-database-copy.md)
- [A `land` commit from before cluster version 4 can get 504 on repetition](bugs/released-landing-replay.md)
- [A forced removal waited for nodes that were already banned](bugs/removal-awaited-banned-holders.md)
- [A plain removal of the only copy](bugs/removal-of-only-copy.md)
- [An acknowledged removal was unknown after a full outage](bugs/removal-unknown-after-outage.md)
- [A landing was refused although it removed the restored change](bugs/removed-change-refused.md)
- [`compare` missed renames and counted lines of binary files](bugs/rename-kinds.md)
- [The first read of a fork with renamed refs causes an OOM kill](bugs/renamed-refs-oom-kill.md)
- [One advertisement was recorded twice, and admitted a copy](bugs/repeated-advertisement.md)
- [A repeated change was refused as undone](bugs/repeated-change-refused.md)
- [Cluster operations ignored their idempotency key](bugs/repeated-cluster-operations.md)
- [An agent that never pulled stored its large commits again with each landing](bugs/repeated-landing-uploads.md)
- [A revert was undone where Git aligns repeated lines differently](bugs/repeated-lines-aligned-differently.md)
- [Merging pulls of small repetitive texts can be refused](bugs/repeated-lines-refusals.md)
- [Repeated REST writes ran again](bugs/repeated-rest-writes.md)
- [A repeated request got another token after a rotation](bugs/replay-after-rotation.md)
- [The replay of an idempotency key ignored the repository id](bugs/replay-ignored-repository-id.md)
- [A replica without its databases counted as a copy](bugs/replica-without-databases.md)
- [A request outlasted the key of its token](bugs/request-outlasts-rotation.md)
- [Two kinds of input that name one repository reached its namesake](bugs/requests-reach-a-namesake.md)
- [The shipped nginx applied a deletion twice](bugs/resent-deletions.md)
- [A revert in a restricted fork used its quota, or blocked its writes](bugs/resent-inherited-base.md)
- [The copy of a landing without a ref event undid a rewind](bugs/resent-landing-without-event.md)
- [A proxy's copy was applied after a restart of the owner](bugs/resent-push-after-restart.md)
- [Resent pushes were applied twice](bugs/resent-push-applied-twice.md)
- [The proxy reported a denied ref as pushed](bugs/resolved-push-denied-ref.md)
- [A repeated restore left forks without their parent](bugs/restore-after-failed-parent.md)
- [A restore called unreadable forks present](bugs/restore-after-lost-ancestor.md)
- [After `--restore-window` was shortened, a restore returned an earlier repository](bugs/restore-after-shortened-window.md)
- [A backup of cluster version 5 was not restored correctly before the rise](bugs/restore-before-the-rise.md)
- [A restore counted a fork that inherits a lost pack as present](bugs/restore-beside-lost-pack.md)
- [The scheduled backup broke a running or interrupted restore](bugs/restore-beside-the-timer.md)
- [Two leads about restores that did not repeat](bugs/restore-leads.md)
- [One damaged version failed the restore of intact forks](bugs/restore-of-damaged-version.md)
- [After disk pressure, a restore returned an earlier repository of the name](bugs/restore-of-earlier-holder.md)
- [A fork with 99,000 kept tags could not be restored](bugs/restore-of-large-tag-list.md)
- [A restore attached a fork to a damaged pack of the cluster](bugs/restore-shared-damaged-pack.md)
- [One tenant could end the restore windows of all others](bugs/restore-windows-ended-early.md)
- [One broken ref made a whole repository unrestorable](bugs/restore-with-broken-ref.md)
- [A restored database kept a pruned secret](bugs/restored-collected-range.md)
- [A restored descendant retains later objects of its ancestor](bugs/restored-descendant-retains-later-objects.md)
- [Collecting a restored parent destroyed its separately restored fork](bugs/restored-fork-pin-lineage.md)
- [A fork of a restored fork collected an object within its retention](bugs/restored-former-targets.md)
- [A restore hid the forks that retain pruned objects](bugs/restored-retaining-forks.md)
- [A restore revived revoked namespace tokens](bugs/restored-revocations.md)
- [A restored fork escaped the deletion of its namespace](bugs/restored-self-protections.md)
- [A restored unwritten parent named a missing commit](bugs/restored-unwritten-parent.md)
- [A resumed clone was planned on a later version](bugs/resumed-clone-version.md)
- [A retained collection cancelled the erasure of an earlier one](bugs/retained-collection-cancels-erasure.md)
- [Unread responses kept their request bodies in memory](bugs/retained-request-bodies.md)
- [A prune named forks that had no removed object](bugs/retaining-forks-after-lineage-change.md)
- [A prune did not name a fork whose merge copied the objects](bugs/retaining-forks-of-copied-merges.md)
- [`retaining_forks` omitted descendants with a copy](bugs/retaining-forks-with-copies.md)
- [A refused URL ended a command with URLs untried](bugs/retry-after-timeout.md)
- [Two nodes that return after a forced recovery](bugs/returning-majority.md)
- [A returning node accepted a retired admin token](bugs/returning-node-accepts-retired-token.md)
- [A node that missed a rotation answered 401 to valid tokens](bugs/returning-node-answers-401.md)
- [A merging pull lands a reverted change again after a file was emptied](bugs/revert-undone-after-emptied-file.md)
- [A merging pull lands the rest of a reverted change after an edit](bugs/revert-undone-after-later-edit.md)
- [A merging pull restored a reverted line in a text without unique lines](bugs/revert-undone-among-repeated-lines.md)
- [A reverted change lands again with a merged branch](bugs/revert-undone-by-merged-branch.md)
- [A merge of the copy on another branch restored a reverted change](bugs/revert-undone-by-sibling-copy.md)
- [A merging pull restored a reverted change in a split or large file](bugs/revert-undone-in-unmergeable-file.md)
- [A reverted deletion landed again after a rename](bugs/reverted-deletion-after-rename.md)
- [A merge after the revert of a revert was refused](bugs/reverted-revert-refused.md)
- [A running collection outlasted the revocation of its token](bugs/revocation-during-collection.md)
- [A partial revocation had two audit records](bugs/revocation-with-two-audit-records.md)
- [A new landing gets an unknown outcome if its branch is rewound during the push](bugs/rewound-landing-outcome.md)
- [A restore by root broke the scheduled `backup delete`](bugs/root-restore-blocks-timer.md)
- [A recovery did not restore token issuances or the pins of copied objects](bugs/rows-lost-in-recovery.md)
- [A salvage reported success for a guessed lineage](bugs/salvage-guessed-lineage.md)
- [A salvage trusted versions that no record described](bugs/salvage-inferred-versions.md)
- [A salvage saved a purged parent without its objects](bugs/salvage-of-a-final-version.md)
- [A writer that fell behind its schedule never caught up](bugs/scheduled-writer-never-catches-up.md)
- [`search` could not find a carriage return](bugs/search-carriage-return.md)
- [A search refused text that is not UTF-8](bugs/search-for-invalid-utf8.md)
- [A search for U+FFFD matched invalid bytes](bugs/search-for-replacement-character.md)
- [`search` missed matches in lines above 1 MiB](bugs/search-long-line.md)
- [A former replica kept a pruned secret in its log](bugs/secret-in-former-replica-log.md)
- [The response to `PUT refs` omitted `name_base64`](bugs/set-ref-exact-name.md)
- [Settings and deployment files that misled](bugs/settings-and-deployment.md)
- [`--shallow-exclude` did not resolve the alias of an overlong ref](bugs/shallow-exclude-alias.md)
- [A landing by merge made shallow clones download the whole history](bugs/shallow-pull-after-merge.md)
- [A repeated ref update gets an unknown outcome beside another push of its token](bugs/shared-token-repetition.md)
- [A delta of 2 bytes made a repository unclonable](bugs/short-delta.md)
- [Silent connections delayed every push](bugs/silent-connections-delay.md)
- [One slow clock dates events early, and the feed drops them](bugs/slow-clock-dates-events.md)
- [Paced demotions left most shards exposed to a second crash](bugs/slow-demotions.md)
- [A slow node declared its connections faulty during a repair](bugs/slow-handshakes-are-no-fault.md)
- [A drain onto a node with very slow syncs stalls under steady writes](bugs/slow-learner-never-caught-up.md)
- [A slow node kept its clients, and leaderships followed short stalls](bugs/slow-node-holds-clients.md)
- [A slow node killed its workers as hung](bugs/slow-node-kills-worker.md)
- [The kernel closed the connection of a slow reader](bugs/slow-reader-disconnected.md)
- [A slow reader held a worker once the buffers were full](bugs/slow-reader-holds-worker.md)
- [Under steady large pushes, a replica with a slow disk never became a voter](bugs/slow-replica-never-votes.md)
- [`recreate-shard` emptied a shard that a slow node held](bugs/slow-survivor.md)
- [A stale entry of push_repos blocked reads and a namespace's feed](bugs/stale-push-grant.md)
- [A paused node hung a command](bugs/stalled-client-transfers.md)
- [Two tests of stalled responses could deadlock](bugs/stalled-response-test-deadlock.md)
- [The status reported versions and keys before nodes used them](bugs/status-ahead-of-nodes.md)
- [`under_replicated_shards` was rarely 0 under large pushes](bugs/status-counts-running-copies.md)
- [The status hid the rise of the cluster version](bugs/status-hides-version-rise.md)
- [Three statements about the status page were wrong](bugs/status-page-texts.md)
- [A stream to a node with a blocked port waited for five minutes](bugs/stream-behind-firewall.md)
- [A chain of forks outgrew a worker with superseded refs](bugs/superseded-refs.md)
- [A node served and spread a pack file that had the name of another](bugs/swapped-extent-files.md)
- [The migration never verified a pack that only an annotated tag reaches](bugs/tagged-pack-never-verified.md)
- [Archives, spools and the rewriting of old packs filled every disk](bugs/temporary-files-filled-disks.md)
- [CI passed without the tests whose prerequisite was missing](bugs/tests-skipped-in-ci.md)
- [The third replay forgot the original](bugs/third-copy.md)
- [Overload reset TLS connections instead of refusing requests](bugs/tls-overload-resets.md)
- [A tombstone of a lost epoch stopped a recreated shard](bugs/tombstone-stops-recreated-shard.md)
- [A merging pull restored a reverted change in a moved file that has a more similar copy](bugs/trial-merge-base-name.md)
- [A merging pull delayed all pushes by 1.3 s for each repetitive file](bugs/trial-merge-many-repetitive-files.md)
- [A truncated error body was a final error without a code](bugs/truncated-error-body.md)
- [The feed of a namespace lost the updates of a large push](bugs/truncated-feed-event.md)
- [Two open regressions since release 0.5](bugs/two-regressions-of-0.6.md)
- [A checkpoint delayed the exit after SIGTERM](bugs/uncancellable-checkpoint.md)
- [A database with rows kept its pages of 2 KiB](bugs/unchanged-page-size.md)
- [One uncommitted entry retained a node's whole log](bugs/uncommitted-tail-retains-log.md)
- [Leads that have no reproduction yet](bugs/unconfirmed-leads.md)
- [A go-git fetch into a shallow clone lacked the objects of a revert](bugs/undeclared-shallow-client.md)
- [The check of `blobs/` missed some faults](bugs/undetected-extent-directory-faults.md)
- [A forced recovery dropped the copies of an unfinished snapshot](bugs/unfinished-snapshot-dropped.md)
- [A running voter awaited a lost one after its peer's forced recovery](bugs/unforced-voter-awaits-lost-voter.md)
- [Deleted ancestors that were never freed](bugs/unfreed-ancestors.md)
- [Pushes got a false or unknown outcome](bugs/unknown-push-outcomes.md)
- [The copy of a landing without a forwarding header landed again after a restart](bugs/unmarked-landing-copy.md)
- [A database that could not be opened was not treated as damaged](bugs/unopenable-database.md)
- [An extent file with a damaged inode was never replaced](bugs/unopenable-extent-file.md)
- [One unreadable block stopped a whole restore](bugs/unreadable-backup-blocks.md)
- [A shallow boundary that moved unasked made `git pull` restore a reverted change](bugs/unrequested-shallow-boundary.md)
- [A node that could not store the cluster version served by the old rules](bugs/unstored-cluster-version.md)
- [A damaged secret file became a new secret](bugs/unusable-secret-files.md)
- [A rewind during a cross-repository rebase made a compaction delete a push](bugs/unused-reduced-pack.md)
- [Two flipped bits passed verification and stopped checkpoints](bugs/unverified-database-bits.md)
- [A checkpoint built on damaged rows](bugs/unverified-key-columns.md)
- [A node that could not store extents stayed leader](bugs/unwritable-extent-directory.md)
- [Two deadlines ended by the later of two clocks](bugs/upper-bound-ends-deadlines.md)
- [Git with `http.userAgent` resent a push through the shipped haproxy](bugs/user-agent-resends-push.md)
- [A directory with 300,000 subdirectories could not be cloned](bugs/wide-directory.md)
- [A workspace with `main/x` in place of `main` could not be forked](bugs/workspace-branch-beside-default-branch.md)
- [A filter rule of only one clone changed a restored file](bugs/workspace-filter-rule-of-one-clone.md)
- [Workspaces uploaded decrypted files, and failed after interruptions](bugs/workspace-filters-and-interruptions.md)
- [A branched rollout omitted amended work if its parent was no fork](bugs/workspace-fork-after-amend.md)
- [A branched rollout exposed the solution, and a workspace's patch was wrong](bugs/workspace-fork-and-patch.md)
- [Workspaces deleted and uploaded ignored files](bugs/workspace-ignored-files.md)
- [A restore left LFS pointers in place of saved files](bugs/workspace-restore-left-lfs-pointers.md)
- [A killed restore could not be repeated, and none worked without hard links](bugs/workspace-restore-locks.md)
- [A prune made a save upload every LFS file as a blob](bugs/workspace-save-beside-prune.md)
- [A restored workspace had the wrong history](bugs/workspace-shallow-history.md)
- [Saves kept old content, failed on one file, or could not be restored](bugs/workspace-stale-and-omitted-files.md)
- [A write token multiplies its quota by forking](bugs/write-token-multiplies-quota.md)
- [A fork acknowledged a push on a version that a forced recovery had dropped](bugs/writes-on-a-lost-layer.md)
