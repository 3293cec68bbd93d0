# The figures before the final measurements of release 0.5

[Performance](../../docs/performance.md) keeps only the newest figure of each measurement. These are the details behind it, and the older figures.

Benchmarks defines an operation, a session, the peer (stock git) and server CPU. Unless stated, a figure is one run of
`go run ./bench ARGUMENTS` on a shared KVM guest with 32 AMD EPYC vCPUs, ext4, Go 1.26.8 and git 2.39.5: three nodes with three
copies on one disk, plain HTTP on loopback, and default settings. No run had a wrong answer. Figures without a commit can be from release 5c1499f or earlier. The journal has
[the individual runs](../../journal/measurements/measurements.md) and [the figures of release 0b2bdf3](../../journal/measurements/measurements-0b2bdf3.md).

## Against the previous release

This is the main job at saturation, with 30,000 sessions and client TLS. Twelve nodes had 12 vCPUs of a guest that ran nothing else, and the generator
and eight [proxies](../../docs/proxy.md) with pack caches had the other 20. Release 06eae7c alternated three times with commit 227073c, under the same generator.

```sh
taskset -c 12-31 bench session --targets PROGRAM+tls --nodes 12 --server-cpus 0-11 --cluster-shards 0 --clients 256 \
    --sessions 30000 --zipf 0 --batch-setup --warmup 15s --duration 35s --later-rates 4100 --seed 7
```

06eae7c had `--cluster-shards 192` instead of the new default of 8,192 shards. The last column is one run on another guest, with `PROGRAM+tls+proxy` and `--clients 1024`.
This is the load of `bench fleet`, with a shorter setup and windows of 35 s instead of 330. No operation was refused, failed or had a wrong answer.

| Each run | 06eae7c | 227073c | 227073c through proxies |
|---|---|---|---|
| Operations a second | 6,855, 7,699, 8,385 | 8,289, 8,742, 9,365 | 20,476 |
| For each server core | 620, 676, 734 | 735, 770, 823 | 1,834, or 1,064 with the proxies' CPU |
| Its ratio to 06eae7c | | **1.14 by medians, which misses the target of 1.3** | 2.5 or 1.45 to its best run (target 2.3) |
| Push p99, ms | 137, 117, 103 | 103, 94, 87 | 274 |
| Fetch p99, ms | 124, 102, 93 | 97, 86, 81 | 260 |
| Fork p99, ms | 213, 180, 156 | 174, 158, 145 | 532 |
| vCPU seconds that the host withheld | 55, 10, 1 | 8, 3, 1 | 82 |

The last pair of runs was the least disturbed, and has a ratio of 1.12. At saturation, **every column misses the p99 limits** of 50 ms, and of 100 ms for a fork.
The proxies' column has four times as many requests in flight. The journal has [the comparisons of earlier commits](../../journal/measurements/release-comparisons.md).

In [single runs at full size](../../journal/measurements/full-size-main-job.md), 60 servers with 8 vCPUs and commit f6be779 were offered 111,200 operations a second from 900,000 sessions. They completed
about 95,000 a second with plain git, and all but 0.5% through proxies. **Both runs missed the p99 limits,** with 11 to 13 s for a push, on machines whose hosts withheld up to 4.8 vCPUs;
through proxies, the median generator's p99 was 152 ms.

## One busy repository

Three nodes had 22 vCPUs of a guest that ran nothing else, and the generator had the other 10. No operation was refused or failed.

With `hot-repository --clients 5000 --push-refs --duration 60s`, each writer pushes 1.4 KB to its own branch. These are three runs of commit a855d59.

| Pushes/s | p99, ms | Server CPU for each, ms | vCPU seconds that the host withheld, including the `hot-branch` runs below |
|--:|--:|--:|--:|
| 7,534 | 1,245 | 2.0 | 252 |
| 8,749 | 737 | 1.9 | 80 |
| 8,923 | 729 | 1.9 | 60 |

Two of the three runs meet the target of 7,600 a second. All **miss the goal of 15,200** and the p99 limit of 50 ms. One run of 120 s of a later commit averaged 8,153, but
[fell from 10,500 to 6,100](../../journal/design/batch-packs.md#why-the-rate-falls) as the repository grew. With `--clients 1000 --random-files 10 --duration 20s`,
one run of commit 84920e2 accepted 6,584 pushes of 12 KB a second, with a p99 of 479 ms.

With `hot-branch --clients 64 --warmup 2s --duration 10s`, the writers race on one branch. Commit e6fe616 precedes the queue for such writers, and alternated three times with a855d59.

| Each run | e6fe616 | a855d59 | a855d59 with `--own-tokens` |
|---|---|---|---|
| Winners a second | 116, 125, 136 | 177, 170, 172 | 180, 158, 181 |
| Attempts for a win | 58, 58, 58 | 1, 1, 1 | 1, 1, 1 |
| Longest wait for a win, s | 5.4, 6.0, 4.5 | 0.66, 0.49, 0.61 | 0.46, 0.67, 0.46 |
| Fetch p50, which includes the queue, ms | 4.9, 4.5, 4.1 | 348, 369, 365 | 352, 393, 348 |
| Server CPU for a win, ms | 47, 47, 48 | 5.4, 5.6, 5.6 | 5.3, 6.0, 5.3 |

The queue gives 1.37 times the winners, which **misses the goal of 200 a second**. Landing is about ten times as fast or more.

## The mixed scenario

`mixed --batch-setup --duration 15s --warmup 6s` runs 30,000 sessions with client TLS on 12 nodes and 12 vCPUs, at half of their saturation. Beside
them run 10,000 forks and clones in a minute, a race and a 600 MB push. This is one undisturbed run of commit 227073c, with 3,832 session operations a second.
Nothing was refused or failed, but **most limits are missed.**

| | Limit | Result |
|---|--:|--:|
| Session push, p99 in ms; the same before the burst | 50 | **52**; 17 |
| Session fetch, p99 | 50 | 42 |
| Session fork, p99 | 100 | 82 |
| Fork of the burst, p99 | 100 | **106** |
| Push to its parent, p99 | 50 | **123** |
| Last clone, s | 60 | **70** |
| Winners a second among 64 racing writers; longest wait, s | At least 100; 2 | **57; 5.0** |
| 600 MB push in s, and alone | 3x | **26**, 2.9 |

The servers used 9.7 of their 12 cores, so **this load leaves little reserve:** in [earlier runs](../../journal/measurements/mixed-scenario.md), losing two vCPUs overloaded
the cluster. The parent has one writer on a fixed schedule, so one slow push also delays its next ones.

## The main job below saturation

The second window of each run in the first section offered 4,100 operations a second, which is about half of 06eae7c's saturation. The limits hold, but an operation
is no cheaper: the ratio by medians is **0.96, which misses the target of 1.3.**

| Plain git, each run | 06eae7c | 227073c |
|---|---|---|
| Server CPU for an operation, µs | 1,863, 1,774, 1,632 | 1,876, 1,843, 1,651 |
| Push p99, ms | 25, 20, 17 | 24, 21, 15 |
| Fetch p99, ms | 18, 14, 12 | 19, 16, 12 |
| Fork p99, ms | 35, 32, 23 | 56, 27, 24 |

Through proxies at 8,200 operations a second, the target is a p99 of 30 ms. Two [windows of 18 and 35 s](../../journal/measurements/main-job-tail.md) on commit 2f318f6 had 20 and 21 ms for a push, 14 for a fetch, and 36 and 37 for a fork.
**Both long windows missed it.** One of 155 s on commit 545fe2d had 74, 52 and 166 ms, and one of 330 s on 227073c had 7.2 to 7.5 s for all three. The host withheld 4 and 7 of the 32 vCPUs
on average during them, so the target remains unshown. Nothing was refused or failed.

The following figures precede release 679e562. The latencies are from `fleet` with 30,000 sessions at commit 29e59e8.

| p99 at 70% of saturation, ms | Fetch | Push | Fork |
|---|---|---|---|
| Limit | 50 | 50 | 100 |
| 45 s without a fault | 34, **73**, 23 | 44, **86**, 29 | 60, **111**, 38 |
| 30 s with a node killed, its repositories aside | 49, **84**, 26 | **61**, **102**, 36 | 87, **104**, 41 |

In each window with a kill, 90 to 108 of 150,000 to 190,000 operations failed. No other operation failed or was refused.

| Other shapes | Result |
|---|---|
| Round trips between nodes, by `go test ./test/faults -run '^$' -bench RoundTrips` | 1.04 for a read, 2.07 for a fetch, 3.15 for a push |
| 30 machines with 2 vCPUs, TLS, 200 operations/s each | 1.11 to 1.14 times the CPU per operation of three |

## The time of a git command

With a round trip of 1 ms, Debian's git 2.39 takes 27 ms for a small push or fetch through the [proxy](../../docs/proxy.md), and 65 ms over HTTPS. With an empty `http.sslCAPath`, HTTPS takes 30 to 33 ms.

## Real histories

`evaluation --repository PATH --samples 5`, with the servers on 3 vCPUs. The design was tuned on django and git/git, and not on
flask. The peer has no bitmaps and hides no object.

| Server CPU in ms, gitfleet / peer | django | git/git | flask |
|---|---|---|---|
| Objects | 430,885 | 414,083 | 26,239 |
| Fork of `main` after a push, and depth-1 clone | 34 / 2,021 | 36 / 2,743 | 19 / 94 |
| Fork at an old commit, and depth-1 clone | 555 / 1,313 | 513 / 1,773 | 54 / 128 |
| Repeated depth-1 clone | 25 / 2,101 | 24 / 2,714 | 5.8 / 82 |
| Push, for gitfleet after 10 idle minutes | 10 / 43 | 12 / 56 | 7.2 / 36 |
| Fetch 10 commits behind | 12 / 59 | 52 / 137 | 13 / 25 |
| Fetch 1,000 behind | 1,081 / 1,856 | 2,456 / 5,750 | 499 / 512 |
| First fetch of an old tree by id, in a restricted fork | **2,632** / 24 | **9,488** / 49 | **107** / 26 |
| The same in each further fork | 56 / 43 | 56 / 39 | 12 / 22 |

Over many commits of django, a first depth-1 clone costs [0.76 times](../../journal/design/derived-clones.md#the-first-clone-at-each-of-many-commits) what it did in commit 6721651, or about 135 ms.
That **misses the target of 120.** After prewarm, it costs a third of that.

Incremental fetches and depth-50 clones have 0.73 to 1.06 times the peer's bytes. In 240 fetches by shallow clients of redis and libgit2, the
largest ratio was 1.21. About one in a thousand generated fetches [still exceeds 1.25](../../journal/design/new-deltas.md#better-bases-for-large-entries).
An `--unshallow` of git/git from five depths between 1 and 1,000 has 0.78 to 0.94 times the peer's bytes. One that followed a random sequence of
shallow fetches had **2.1 times**, and was not measured again.

The rows for an old tree were measured on release 679e562. They now apply only to an object that is thousands of commits behind the
fork point. On sphinx, with `--cases old-objects --samples 30` on 2 busy vCPUs, the first fetch costs **1,064 to 1,133 ms** in three runs, for one walk of all trees.
One at each further fork point costs 24 to 27 ms, where 679e562 takes 20 to 24 and the peer 26.

Some requests walk every commit between two that they name, at 0.1 to 0.3 µs a commit, or up to 130 ms for 400,000. They are a comparison
with an old commit, a fast-forward from one, a fetch of an old commit that the client has, `keep_tags`, and naming an old commit in a restricted fork.

With `--cases sparse-diff`, clients and servers on 4 busy vCPUs (2 for sphinx), and cold caches:

| `git diff HEAD~3` in a sparse, blobless clone, ms | gitfleet | Peer |
|---|---|---|
| One fork of matplotlib | 85 | 217 |
| One fork of git/git | 111 | 135 |
| One fork of sphinx | 38 | 54 |
| 100 forks of astropy at once, median | 369 | 2,621 |
| 100 forks of sphinx at once, median | 430 | 4,456 |

`--cases session` ran on 2 busy vCPUs and two histories that the session was not tuned on: sphinx with `--seed 77`, and werkzeug
with `--seed 78 --rounds 30`, which is ten times the usual length.

| Mean server CPU in ms, gitfleet / peer | sphinx | werkzeug |
|---|---|---|
| `diff` in a blobless clone | 13 / 54 | 7.0 / 21 |
| `log -p` in a blobless clone | 46 / 216 | 11 / 50 |
| `blame` in a blobless clone | 360 / 2,435 | 295 / 1,231 |
| `bisect` in a blobless clone | 144 / 684 | 82 / 212 |
| `fetch --deepen` in a shallow clone | 300 / 383 | 65 / 124 |
| `fetch --unshallow` | **1,000** / 957 | **389** / 328 |
| `fetch --unshallow` in a sparse, blobless clone | **1,387** / 793 | **214** / 148 |
| Full clone | 677 / 1,615 | 224 / 263 |

Six of the 114 compared rows exceed the peer. Two are werkzeug's `pull --rebase`, by 9 and 19%. Of their CPU, 88% is what the three nodes use
while idle, which all figures include. The other four are a `fetch --unshallow`, which sends 3 to 4% fewer bytes than the peer for sphinx, and 36 to 43%
fewer for werkzeug. [A profile](../../journal/design/old-objects.md#the-cpu-of-an-unshallow) of all nodes and workers in another run divides their time as follows.

| CPU of `fetch --unshallow`, ms | sphinx | sphinx, sparse | werkzeug | werkzeug, sparse |
|---|--:|--:|--:|--:|
| Walking the commits and trees | 254 | 742 | 63 | 81 |
| Computing new deltas, and choosing their bases | 275 | 303 | 171 | 22 |
| Copying entries into the response | 62 | 145 | 23 | 16 |
| The attempt in a shared worker, before the move to an exclusive one | 22 | 34 | 29 | 32 |
| The workers' garbage collector, runtime and idle work | 47 | 88 | 53 | 36 |
| Nodes: sending the pack | 67 | 45 | 13 | 8 |
| Nodes: runtime and idle work | 45 | 51 | 26 | 14 |
| Not sampled, mostly while the client indexes the pack | 109 | 38 | 32 | 14 |
| Total | 881 | 1,446 | 410 | 223 |

`--cases batch`, on 8 vCPUs, forks 10,000 times at 500 old commits, and clones and pushes to each fork:

| | Time, s | Fork push p99, ms | Parent push p99, ms (target 50) |
|---|---|---|---|
| django, four runs | 40 to 48 | 34 to 37 | 41 to 47 |
| git/git | 47 | 38 | 46 |

Other load on the same disk and vCPUs can push that p99 [above the target](../../journal/design/batch-writes.md). During `burst --push-rate 30`,
with five nodes on 8 vCPUs, it is 24 to 28 ms in three runs.

## Restore, audit and quota

The default restore window and the audit log change the CPU time of an operation by -0.7 to +0.3%, which is within the noise. That is from
four runs of `fleet --nodes 3 --sessions 300 --commits 50 --rate 1000 --duration 30s` at commit 10c682f. In each, a default cluster shared five
otherwise idle CPUs with one that had `--restore-window 0s --log-level warn`. The namespace feed, the usage counters and the tracking of garbage
cannot be turned off; together with the audit log they take 0.8% of a node's CPU profile under that load. These figures precede the
stored audit records, whose cost is [measured separately](../../journal/design/audit-log.md#measurements).

The restore window also costs the disk space of one hour of deletions, which is 2 million repositories at 556 deletions a second.

## Landing and merging

With `landing --server-cpus 0-21 --clients 256 --duration 8s` on a quiet machine, 2,784 to 3,024 commits a second landed on one branch in three runs of commit 45c55bf0b,
each at its first attempt, with a p99 of 141 to 248 ms. That **misses the target of 4,000.** The merges of a branch are [serial](../../journal/design/landing-series.md). Large directories lower it,
because each landing hashes and validates them whole. On a saturated machine, a worker lands 190 to 220 commits a second in a directory that has 7,000 files
(`go test ./internal/worker/actor -run '^$' -bench wideDirectory -benchtime 800x`), so spread the files of a busy branch over subdirectories.

On four cores of a busy machine, which the generator shared, `landing --duration 8s` gave these results in three alternating runs.
At `--rate 1200`, the average CPU of a merge was 10% higher over 102,000 landings than over 9,500.

| Setting `landing` | Landings a second | Server CPU for each |
|---|---|---|
| `merge` | 1,640 to 2,090 | 909 to 1,004 µs |
| `rebase` | 2,219 to 2,366 | 701 to 781 µs |

`go test ./internal/git/merge -v`, with `-merge.histories` or `-merge.repository`, compares merges with git's. No result had another tree.

| History | Merges that git completes | Of those, [refused](../../docs/merging.md#what-the-server-refuses) |
|---|---|---|
| libgit2 | 6,141 | 7 (0.1%) |
| git | 19,212 | 273 (1.4%), mostly for having several merge bases. This was measured with a limit of two |
| 100,000 random ones, with many renames and repeated lines | 59,301 | 1,275 (2.2%) |

## Rows or files

`pack-sizes --total 150 --clients 16 --pushes 3`, on 3 vCPUs, with builds that store each size both ways. Above 1 MiB, files cost less.

| Pack, KiB | Server CPU from push to clone in ms, rows / file | Disk writes relative to the size |
|--:|---|---|
| 304 | 16 / 21 | 8.8 / 3.6 |
| 1,000 | 36 / 33 | 6.7 / 3.5 |
| 2,000 | 96 / 51 | 6.6 / 3.3 |
| 12,000 | 933 / 214 | 5.9 / 3.1 |

## A cgroup for each repository

With 1,000 uniformly active sessions, an operation cost 1,040 µs of server CPU with `--actors-per-worker=1` and 128 workers
a node, against 743 µs in shared workers. In a [`fleet` run with 1,500 sessions](../../journal/measurements/release-comparisons.md#the-cost-of-the-fixes-since-5c1499f), one actor for each worker did
6,588, 7,595 and 8,015 operations a second, alternating with 8,787, 10,112 and 10,817 of 5c1499f.

## Overload

`overload --files 32 --commits 5 --warmup 4s --duration 5s`, on 3 vCPUs, offers three times the peak rate. The targets are a goodput of 90% and a
p99 under 250 ms. The speed of the guest varied by a third between windows, so a single goodput figure is imprecise, and can exceed 100%.
Accepting and refusing connections took up to a tenth of the CPU time.

| Each run | Goodput, % of the peak | Push p99, ms |
|---|---|---|
| Plain, commit aaf9de8 | 112, 108, 106 | 240, 184, 158 |
| Client TLS, commit aaf9de8 | 102, **79**, 101 | **319**, **266**, 236 |

`evaluation --cases clone-flood --listed-forks 400` on matplotlib, with 3 busy vCPUs, finished all 400 simultaneous blobless clones within 44, 48 and 49 s
in three runs. Depth-1 clones meanwhile took at most 5.2 s. The benchmark cannot keep so many large packs, so stock git did not verify them.

In `fleet --nodes 5 --sessions 1250 --warmup 4s --duration 10s --open-loop-duration 0 --kill-duration 25s`, on 5 vCPUs, one of the five nodes was killed at 70% of
saturation. **The limits held in two of six runs.** Nothing was refused. In each run 122 to 173 operations failed, and the five that the report prints all went through the killed node.

| p99 for the other nodes' repositories, ms | Limit | Six runs |
|---|--:|---|
| Fetch | 50 | 35, 48, 49, **51**, **130**, **256** |
| Push | 50 | 40, 47, **52**, **53**, **126**, **221** |
| Fork | 100 | 54, 57, 53, 51, **1,040**, **770** |

## Abusive neighbours

In one run of commit 227073c on 12 quiet vCPUs, with 9,100 operations a second, the p99 of the sessions at most doubled beside 13 of the first 17 tenants. It rose **59 times beside
`idle-connections`, to 1 s,** 7.6 times beside `restricted-forks`, 5.0 beside `fork-storm` and 3.3 beside `fast-archives`. No session operation failed. The other 23 tenants did not run.
The rest of this section is the last measurement of all 40, which precedes the current limiter.

`neighbours --files 256 --commits 20 --warmup 2s --duration 8s` runs sessions at half of their initial peak beside one tenant in the same
namespace. Three nodes shared 4 vCPUs of a virtual machine whose speed varied, so that was 2,500 to 4,400 operations/s, which by themselves
used 60 to 85% of the CPUs. Without a tenant, p99 was 12 to 254 ms, with a median of 24. Each of the 40 tenants ran three times.

The target is no refusal, and a p99 within twice that without the tenant, counted from its first request. It is **missed**: the median run
meets it for 15 tenants, and every run for 8. Session operations were refused in 6 of the 120 runs, once each beside
`fork-chains`, `creation-storm`, `many-file-commits`, `code-searches`, `ref-churn`, `many-refs`. No worker died. `many-refs` finished no push in one run.
[The journal](../../journal/design/uncharged-work.md#results) has every run and the causes.

| Median p99 ratio | Tenants that miss |
|---|---|
| 2 to 3 | `slow-archives`, `compressible-pushes`, `fork-chains`, `slow-clones`, `restricted-forks`, `merge-storm`, `mid-sized-actors`, `fork-storm`, `abandoned-requests`, `creation-storm`, `many-file-commits`, `fast-archives`, `namespace-feeds`, `hot-repository` |
| 3 to 5 | `label-polls`, `stalling-pushes`, `many-forks`, `listings`, `idle-feeds`, `hidden-haves`, `code-searches`, `idle-connections` |
| 6.8 to 12 | `long-ref-names`, `ref-churn`, `many-refs` |

## Failures

In the [fault harness](../../docs/contributing.md#the-fault-harness), a repository took pushes again 1.2 to 1.3 s after its owner was killed, paused or
cut off (medians of 20 samples; at most 1.4 s).

The table is from five 2-core virtual machines with `--cgroup=off`, under `session --rate 2250`, which is 70% of their peak. No request
through a healthy node failed. Without a fault, the slowest took 1.2 s, and once 2.7 s.

| Fault | Slowest request, s | Unready after, s | Three copies after, s |
|---|---|---|---|
| One link, in one or both directions | 1.9 | Never | 3 |
| A node's workers stopped | 1.3 | Never | Never fewer |
| Their replacements too | 3.7 | 4.0 | 42 |
| A frozen disk | 1.5 | 4.1 | 38 |

## Not measured again

Most large datasets, deep fork chains, pushes to separate branches of one repository and single operations were
[last measured on 0b2bdf3](../../journal/measurements/measurements-0b2bdf3.md), as was [the soak](../../journal/measurements/soak-0b2bdf3.md). Racing writers on one branch
**missed** their target of 20 times the peer, and a burst on 110 machines its limits on the parent's latency and CPU.

## The shard count

Three nodes shared five cores of a quiet machine, with 1,000 sessions at 1,000 operations/s. The [journal](../../journal/design/sleeping-groups.md#results) has each run.

| | 48 shards | 8,192 shards |
|---|--:|--:|
| CPU time of an operation | 970 µs | 990 µs |
| Memory of a node | 140 MiB | 360 MiB |
| Slowest operation after a node is killed | 1.4 to 1.5 s | 1.5 to 2.1 s |
| `init`, until the cluster is healthy | 0.8 s | 3.6 s |

## Large namespaces

These are single runs of three nodes on four cores of an overloaded machine, with 8,192 shards and 250,000 empty repositories in one namespace.

| | Time |
|---|--:|
| First page of a listing: repeated; first after a change of leaders | 12 to 56 ms; 320 ms |
| Usage: repeated; first after a start | 26 to 51 ms; 190 ms |
| Revocation of a namespace token by the admin token | 0.63 s |
| One request of a deletion, with about 63,000 repositories | 6 s |

With three nodes on 12 quiet vCPUs, `go run ./bench/feed -duration 20s` sent 60,000 events a second into one namespace of commit 227073c. Each arrived once and in order,
at 22 to 23 µs of server CPU. The p99 lag was 468 ms with one reader and 307 ms with four, in one run each. The target is 1 s.

## Repair

This is one run of `repair --server-cpus 0-15` on commit 227073c. Four nodes with 64 shards shared one disk, the lost one had 207,748 replicas, and sessions ran at 12,300 operations a second.
Git generated a dataset on the same disk and on 8 of the generator's vCPUs meanwhile. No operation failed.

| Phase | Result | Target | Sessions' p99, ms (limit 50) | Refused |
|---|---|---|--:|--:|
| No fault | | | 17 | 0 |
| Restart with a cold page cache | Ready after 2.6 s | 3 s | **55** | 0 |
| Verification in the background | 39 s | | 20 | 0 |
| Repair | **2,066 replicas a second**, for 101 s | 10,000 | **100** | 0 |
| Return of the node, with 1% changed | It wrote 4.8% of its replicas, in 67 s | 5% | **885** | **12,738** |

## Git LFS

This is one run of `lfs-transfers --targets gitfleet+tls --server-cpus 0-11 --rounds 2` on commit 227073c, with objects of 1 GiB. An upload took 4.1 s, and a push of the same bytes 5.4 and 8.3 s.
A node grew by at most 23 MiB (limit 64). A download took 1.1 s, and 1.43 times the CPU of TLS from memory (limit 1.5). The journal has [the other LFS benchmarks](../../journal/design/lfs.md#measurements).

## Sizing

These figures are from **release 0b2bdf3**, with plain HTTP and `--cgroup=off`. [111 4-core virtual machines](../../journal/measurements/scale-0b2bdf3.md)
served 111,000 operations/s over 3 million repositories. Their network was a slow tunnel, and p99 **missed** its targets: 532 ms for a push.

The table extrapolates to 40 million repositories, 900,000 of them active, at that rate; no such cluster was run. It uses 16 KB of
disk and 0.65 KB of memory for an idle replica, 1.1 ms of CPU for an operation, and 430 actors in a shared worker.

| For each machine | 100 machines | 200 machines | 1,000 machines |
|---|--:|--:|--:|
| Replicas, and inodes | 1,200,000 | 600,000 | 120,000 |
| Disk before content, cache and log | 19 GB | 10 GB | 2 GB |
| Memory of an idle node | 0.8 GB | 0.4 GB | 0.1 GB |
| Shared workers that hold every active repository | 21 | 11 | 3 |
| Cores, without network processing or reserve | 1.2 | 0.6 | 0.24 |
| Outgoing traffic | 39 MB/s | 20 MB/s | 4 MB/s |

The last column's cores are doubled, because light load batches less. Fewer workers also work: with 21 times more active
repositories than they held, throughput halved.

## Growth

Start any number of new nodes at once. Each seed admits 8 a second for each of its cores, and the others wait for their turn. The cluster then fills 24 nodes at a time.

A default cluster on three one-core machines [grew under light load](../../journal/measurements/growth-on-machines.md), with almost no data and the slow network described below. Each column is one run.

| | To 100 nodes | To 973 nodes on 100 one-core machines | Target |
|---|--:|--:|--:|
| Refused or failed requests in the first 400 s | 0 | 0 | 0 |
| Push p99 meanwhile | 2.2 s | 1.1 s | |
| Time until balanced | 451 s | About 800 s, with a restart into a later build | |
| Shards that a node then owns | 81 to 86 | 7 to 9 | Within 20% of even |
| Listing; revocation, slowest of ten | 0.68 s; **1.6 s** | 0.77 s; **1.6 s** | 1 s |
| Simultaneous restart, until every shard has three copies | About 5 s | **85 s** | 60 s |

## Faults on nine machines

Nine servers with 8 vCPUs [served 8,000 to 10,000 operations/s](../../journal/measurements/faults-on-machines.md), half of them through proxies. No answer was wrong, and no command failed through a proxy. Each row is one run.

| Fault | Slowest operations through proxies | Target |
|---|--:|--:|
| Power loss on all servers, which restart at once | 5.6 s | |
| A machine that owns 200,000 repositories is destroyed | 2.8 s | 3 s |
| The rest of its zone is cut off | **3.6 s**, and **14 s** around the end of the cut | 3 s |

The repair copied **1,800 replicas a second** to two receivers, which misses the target of 10,000.

## Results on 250 machines

Each figure comes from one run of commit 6591f7f, which had no wrong answer and no refused or failed request.

| Measure | Result | Goal for 1,000 machines |
|---|---|---|
| `gitfleet init` of 4,000 shards, until all serve | 1.5 s | 30 s |
| Simultaneous restart after SIGKILL, until every shard has three copies | 1.9 s | 60 s |
| Placement leader stopped for 8 s and then killed: failed requests through other nodes | 0 at 38 operations/s, and 0 at 9,900 operations/s, where the slowest took 1.5 s | 0 |
| Listing a namespace, slowest of ten, including the first | 0.18 s | 1 s |
| Revoking a namespace token, slowest of ten | 0.16 s | 1 s |
| `GET /v1/cluster`, slowest of ten | 0.27 s | |
| CPU of an idle node with its workers | 1.3% of a core at the median, 1.5% at p90, at most 4.6% | 1.5% |

Under 40 operations/s for each server, **push p99 misses its goal** of 1.5 times the control's p99. The control is a TCP connect and
seven echoes to one machine. A push needs three or four machines, so it meets a busy one more often.

| Baselines | Push p50; p99, ms | Fetch p50; p99, ms | Control p50; p99, ms | Ratio of p99 for the median generator, and the range | Server CPU for an operation |
|---|---|---|---|---|---|
| 4 of 3,072 files | 36; 150 | 37; 164 | 29; 172 | 1.4, from 0.9 to 1.9 | 3.5 ms |
| 21 of 3,072 files, with caches still filling | 35; 174 | 36; 190 | 27; 139 | 1.9, from 0.9 to 2.3 | 3.8 ms |
| 7 of 64 files | 27; 91 | 27; 95 | 19; 56 | 1.9, from 1.5 to 2.3 | 3.5 ms |

In the first two rows, two or three of the seven generators had a congested network, which raised the control's p99 and lowered the ratio. The
generators with the fastest control had the highest ratios. [The journal](../../journal/measurements/scale-250-machines.md) has the analysis and the attempts.

### Method

Servers were virtual machines with one core and 4 GiB, running one node each with cgroups and client TLS. Seven 8-core machines
generated load. Every packet passed through a user-space tunnel on the machine's own core, so a round trip took 2 to 3 ms, and the
tunnel competed with the node. Processors differed by up to a factor of two. The restart and idle figures are for nearly empty nodes.
The idle figure covers 30 s, from about 80 s after the last request, and is from a build that also limited the rate of its sockets. In
the first 45 s, which include checkpoints, a node used 2.5 to 3.8%.

```sh
bench echo :8402                                     # on each server, for the control
bench control-plane --urls URL,URL --ca-file ca.pem
bench recovery --urls URL,URL --ca-file ca.pem --start-at TIME    # start every node at TIME
bench populate --urls URL,URL --ca-file ca.pem --name shared/b1 --seed 1 --forks 1    # and b2 to b4
bench session --urls URL,URL --ca-file ca.pem --batch-setup --parents shared/b1,shared/b2,shared/b3,shared/b4 --sessions 714 --zipf 0 \
    --clients 1000 --rate 1428 --warmup 75s --duration 40s --echo-port 8402 --start-at TIME --json FILE    # on each generator
bench merge FILE...
```

Instead of `--parents`, the second row used `--baselines 3 --warmup 50s`, and the third
`--baselines 1 --files 64 --commits 10 --warmup 10s --duration 30s`.
