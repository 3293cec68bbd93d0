# The benchmark

## Problem

The main job needs thousands of checked git commands a second. Real git took 10 to 40 ms of wall time
for the smallest of them, so it cannot saturate a cluster from a few cores.

## Decisions

- **A client that reproduces git's requests**, on plain sockets. A test records both and compares them.
  It showed one wrong guess: after a v0 advertisement, git drops `Git-Protocol` from its POSTs.
- **`TCP_LINGER2 = -1`** frees the client's port without TIME_WAIT and still sends a FIN. A reset would
  spare the server part of the close. Against an empty handler: 34,244 connections/s for 6 s, no error.
- **Content is a function of seed and commit number**, so a session stores only ids and fingerprints.
  Generating a push takes 84 µs. A fetch that returns the pushed entries is recognized without inflating.
- **Stock git verifies clones**, once per distinct pack, which keeps that check independent of gitfleet.
  At first every clone of new content waited for the verdict. That limited a burst on a moving branch
  to 95 clones/s, against 326 when only the first clone waited. Sixteen full clones of a 1.5 GB history
  then still took 91 s although none took over 5.1 s, so verification moved to the background.

## Baseline

The baseline is commit `451f33d`. The same-run comparison (22 times the peer
per core) was measured on the main branch a few minutes before that commit.

## Noise

We guessed that CPU per operation would be nearly independent of other work on the machine. It is not.
Alternating 30 s runs of `session`, in operations/s per server core (generator µs per operation):

| Baseline | Later commit | |
| --- | --- | --- |
| 2,253 (158) | 3,330 (143) | `fae318a` |
| 2,552 (146) | 2,647 (177) | `fae318a` |
| 2,204 (160) | 1,769 (227) | `fae318a`; writes stalled for 19 s, cause not established |
| 932 (434) | 1,247 (374) | `3fb161d` |

The generator's cost moves with the server's, so it indicates the state of the machine. In the slow
state, 57% of the generator's time was in system calls.

## Open problem

The peer needs minutes for the 27,000 pushes that stagger 1,000 sessions. Two time-limited comparisons
ended before its measured window began. `--batch-setup` avoids most of these pushes, but leaves
gitfleet fewer packs than real sessions would, so it is not the default.

## The behavior in release 0.5

`go run ./bench SCENARIO` measures through the public interface and exits with 1 after a wrong answer. `--help` lists the flags.

```sh
taskset -c 8-15 go run ./bench session --server-cpus 0-7    # gitfleet, the peer and their ratio
```

| Scenario | Load | Main flags |
|---|---|---|
| `mixed` | The headline: the sessions of `fleet` at half of their saturation, beside 10,000 forks and clones of a 1.5 GB baseline in a minute, 64 writers on one branch and a 600 MB push. It needs 12 GB of disk | `--rate`, `--forks`, `--writers`, `--scale`, `--pin-nodes` |
| `fleet` | 30,000 uniformly active sessions with client TLS on 12 nodes, at saturation, at 70% of it, and with a node killed | `--sessions`, `--nodes`, `--open-loop-duration`, `--kill-duration` |
| `slow-node` | The sessions of `fleet` at 60% of saturation, while one node keeps only 40% of its CPU. It needs `CAP_SYS_NICE` | `--load`, `--rate`, `--slow-nodes`, `--speed` |
| `session`, `cold` | Sessions with Zipf traffic, or uniform traffic over more than fit in memory | `--sessions`, `--zipf`, `--batch-setup`, `--separate-owner`, `--timeline` |
| `overload` | Sessions at a multiple of their peak | `--factor` |
| `lfs-transfers`, `lfs-objects`, `lfs-burst` | One large LFS object, forks of a repository with 100,000, and sessions while 1,000 forks download one | `--bytes`, `--objects`, `--forks` |
| `neighbours`, `large-pushes` | Sessions alone, and beside abusive tenants or large pushes | `--tenants`, `--separate-namespaces`, `--dataset`, `--scale` |
| `landing` | 64 writers that land commits of different files on one branch and never fetch, so a run must end before [200,000 commits](../../docs/limits.md#merges-and-comparisons) | `--clients`, `--rate`, `--landing` |
| `hot-repository`, `hot-branch` | Writers on separate branches, or racing on one | `--clients`, `--rate`; for the first, `--random-files`, `--push-refs`, `--branches`, `--fetchers` |
| `burst` | Forks and clones of one parent that receives pushes | `--forks`, `--clone`, `--parent`, `--push-rate`, `--push-to-head` |
| `evaluation` | Forks, clones and fetches at old commits of any local repository | `--repository`, `--cases` |
| `storage-growth` | Disk writes and stored bytes of a session that forks to checkpoint, and of one that creates and deletes refs | `--pushes`, `--push-kib`, `--ref-pushes` |
| `growth`, `pinned-versions` | Deep fork chains, many refs, long histories; a fork after each push | `--depth`, `--refs`, `--pushes`, `--forks` |
| `large`, `pack-sizes` | Large datasets with real git; cost by pack size | `--datasets`, `--dataset-dir`, `--fetches`, `--sizes` |
| `operations` | Each operation alone. `go run ./bench/endpoints` times REST and the command line | `--large-files`, `--large-commits` |
| `soak` | An hour of sessions, expiry and faults. Writes `samples.csv`, `soak.svg` and profiles to `--output-dir` | `--duration`, `--rate` |
| `repair` | Sessions at half load while a node with 200,000 replicas restarts, is replaced and returns. It needs 20 GB of disk | `--forks`, and `GITFLEET_SHARDS` |
| `control-plane`, `recovery`, `rebalance` | Listings, revocations and status; the time from a restart until all shards serve; the moves after nodes join or leave. See large clusters | `--requests`, `--start-at`, `--live-nodes` |
| `backup` | Backups of 10,000 written forks of a 1.5 GB baseline beside pushes, and a restore into a new cluster. It needs 11 GB of disk | `--forks`, `--pushes`, `--forks-per-version`, `--rate`, `--scale` |
| `populate` | Leaves a baseline and forks on the cluster | `--forks`, `--push`, `--name` |

`bench/failover.sh` runs `session` on five nodes and fails one node, link, disk or set of workers.

| Flag | Target |
|---|---|
| `--targets gitfleet,peer,/old/gitfleet --repeats 3` | Each in turn, on an empty directory. `+tls` adds client TLS, and a further `+proxy` sends the load through `--proxies` [proxies](../../docs/proxy.md). For a running cluster, `--proxy-program` does that |
| `--server-cpus 0-11 --pin-nodes` | On those CPUs, and each node on a part of them of its own |
| `--post-quantum`, `--pool-connections` | Reached with X25519MLKEM768 instead of X25519; over reused connections, as from a proxy |
| `--cluster DIR/cluster.json`, `--urls URL,URL` | A running cluster; with `--urls`, set `GITFLEET_TOKEN` |
| `--check-readiness` | Avoiding the nodes whose `/readyz` fails, as a load balancer does |
| `--start-at TIME --json FILE` | One of several generators. Combine the files with `bench merge` |
| `--parents NAME,NAME` | Generators of `session` that share baselines. Create the Nth with `populate --name NAME --seed N` |

### Evaluation

| `--cases` | Measures |
|---|---|
| `session` | The server CPU and pack bytes of each command of an agent: diff, `log -p`, blame, bisect, push, amend, stash, rebase, checkpoint, roll back and deepen. It runs `--rounds` times in each of the `--clones`: sparse, shallow, blobless and full. `idle CPU ms` is what the servers use without any request during the same time |
| `sparse-diff` | `--diff-forks` forks at old commits that all make a sparse, blobless clone and run `git diff HEAD~3` at once |
| `old-commit` | A fork at a commit in the newer half of `HEAD`'s first parents, and its depth-1 clone |
| `ls-remote` | 450 such forks, listed at once |
| `clone-flood` | Blobless clones of 450 such forks at once, and depth-1 clones meanwhile |
| `incremental` | Fetches from 10, 100 and 1,000 commits behind, and a depth-50 clone |
| `many-pushes` | Depth-1 clones of a history that was sent in 30 pushes |
| `old-objects` | A fetch by id of a much older tree |
| `moving-parent` | A fork and clone after each push to the parent |
| `idle-push` | A push after `--idle` |
| `batch` | 10,000 forks, each cloned and pushed to. It needs 8 GiB of memory and 6 GB of disk |

### Definitions

| Term | Meaning |
|---|---|
| Operation | What one git command sends with a token in the URL: a new connection, a 401, and one to three requests |
| Session | A fork of a generated baseline (3,072 files, 500 commits), a clone (90% at depth 1), 54 one-commit pushes, 143 fetches (71 empty) and an uncounted delete, each through a random node |
| Peer | The installed git behind a minimal HTTP server: one copy, with fsync, `git clone --shared` for forks, no `git gc` |
| Server CPU | User and system time of all nodes and workers, without kernel threads. Those finish the log's syncs, so their time is printed too |
| Closed, open loop | `--clients` requests in flight, or Poisson arrivals at `--rate` with latency counted from the scheduled time |
| Refused, failed, unsent | 429 or 503; another 5xx or a connection error; dropped after a 10 s wait. Latency covers only completed requests |

Every advertised tip, push report and fetched pack is checked against what was acknowledged. Stock git verifies each distinct clone.
