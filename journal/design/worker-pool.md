# Worker pool

## Problem

Every actor must run under a 128 MB cgroup, a call must add little to the Git work, and no mix of
requests may deadlock the pool or have a worker killed.

The machine (32 vCPUs) was shared, with a load average of 70 to 200, and CPU per operation varied
by 30% between identical runs. Where possible the figure below is therefore worker CPU divided by
node CPU in the same run of `bench session` on three nodes; the node's code was the same throughout.

## Calls

A call to an active actor costs 22 to 29 µs of CPU in both processes with 16 callers, and 82 to
164 µs with one, which pays for two wake-ups (`go test -bench Call ./internal/worker`).

| Shared workers, node sized for 2 CPUs | Worker CPU / node CPU |
| --- | --- |
| 2 | 0.37, 0.44 |
| 4 | 0.39, 0.44 |
| 8 | 0.45, 0.57 |

More workers hold more actors and batch less. The default is one for every two CPUs, each with
`GOMAXPROCS=1`: even with uniform traffic, workers use less than half of the CPU time.
Other values of `GOMAXPROCS` and `GOGC` were not measured.

| Mode, 200 sessions | Cluster CPU per operation, µs | Worker CPU / node CPU |
| --- | --- | --- |
| 4 shared workers a node | 1092, 952, 898 | 0.32, 0.32, 0.32 |
| `--actors-per-worker=1`, 96 workers a node | 944, 1035, 1024 | 0.42, 0.43, 0.41 |
| The same with 1,000 sessions, one run | 1780 | 0.84 |

One actor per worker is affordable while every active repository has a worker, because a new actor
takes over an idle process instead of starting one. Beyond that, many calls are activations.

## The object cache mattered more than the call

The guess was that the call would dominate a worker's profile. Instead, half of its CPU rebuilt the
delta bases of thin pushes: every push added its new objects and the intermediate results of its
chains to a 12 MB cache, where superseded versions displaced current ones.

| Change | Worker CPU / node CPU |
| --- | --- |
| None | 0.51, 0.52, 0.51 |
| A push evicts the bases it supersedes and caches no intermediate | 0.38, 0.40, 0.44 |
| Also, the cache borrows the actors' unused budget | 0.37, 0.37, 0.44 |

The second gain is within the noise.

## Memory

This section describes 0b2bdf3. [worker-memory.md](worker-memory.md) has what replaced it.

| Part of a shared worker | Budget |
| --- | --- |
| Actors and inherited layers | 32 MB |
| Object cache | 12 MB, plus what actors do not use |
| Large layers held by running reads, input of large loads | 16 MB |
| Traversals, ref lists, checkpoints, decoding of large loads | 24 MB |
| Requests | 6 MB for actors, 6 MB for databases |
| `GOMEMLIMIT` | 88 MB |

These add up to more than the limit, on the assumption that they do not peak together. If they do,
the kernel kills the worker and the node repeats its calls, after a second death in exclusive workers.

- With `GOMEMLIMIT` at 96 MB a full worker had 115 MB resident. With 88 MB, one glibc arena and a
  smaller SQLite cache, a sample under the same load showed 83 MB.
- 48 concurrent ref listings of eight 50,000-ref repositories had the worker killed five times.
  Back-pressure from the send queue left one kill, and releasing the version before each wait still
  failed 7 of 8 runs. The cause was that a blocked read keeps an evicted layer alive. Counting the
  layers in use, and sending the excess to exclusive workers, passed 6 of 6.
- The same test later failed 6 of 9 runs. Sixteen loads could run at once, bounded only by their number,
  and replaying 50,000 refs from the log takes about 8 times their encoded size. Peak heap of the
  shared worker, from `GODEBUG=gctrace=1`; the kernel kills it at about 125 MB:

  | Change, each with those above it | Runs | Kills | Mean peak | Highest peak |
  | --- | --- | --- | --- | --- |
  | Large loads reserve their decoded size | 9 | 0 | 107 MB | 116 MB |
  | Their waiting input counts as in use | 12 | 0 | 99 MB | 109 MB |
  | `Layer.Apply` copies the entries once less | 27 | 0 | 97 MB | 109 MB |
  | A checkpoint reserves the decoded size of its largest effect | 15 | 0 | 85 MB | 93 MB |

  Removing a second copy, in `appendRun`, left the mean at 97 MB in 12 runs and was not kept.
- With the data directory on tmpfs, workers were killed every few seconds: files stay charged to the
  cgroup that wrote them. The node warns about that at start.

## Exclusive workers

With a single queue, fetches that wait for a derived pack could occupy every worker, and slow uploads
could block everything else. Each kind of call has its own queue, and a call waits only for kinds
further down: upload, content, fetch, write, derive, derive-leaf, database. Numbering the nesting
depth at run time does not work: a result first requested at depth 0 is shared with callers at depth
1, who then wait for their own queue. So the request states whether it is a leaf.

## The behavior in release 0.5

### Memory

| Part | Share of `--memory-bytes` | Of 8 GiB, with 4 CPUs |
|---|---|---|
| Heap | `--heap-bytes` | 2.7 GiB |
| Page cache, sockets, the catalog's 64 MiB cache | An eighth | 1 GiB |
| Shared workers, 128 MiB each | Half of `--cpus`, from 2 to 32. While actors are evicted they double, up to a third of the rest, at most 128, and later shrink | 2 to 11 |
| Exclusive workers, 128 MiB each | The rest, from 7 to 256, on demand. With fewer than 15, each kind of large call runs alone | 23 |

The node logs this division, and warns if it does not fit. The budgets inside the heap shrink below 3 GiB, except the buffers of
the log and of peers. Add memory if `gitfleet_actor_evictions_total` or `gitfleet_actor_activations_total` grows steadily.
`gitfleet_actor_moves_total` counts repositories [too large to share a worker](../../docs/limits.md#workers).
`gitfleet_worker_oom_kills_total` should stay 0. `gitfleet_worker_peak_bytes` is 0 without the kernel's `memory.peak`.
