# Memory of workers and of a node

## Problem

At 0b2bdf3 a shared worker's budgets added up to more than its 128 MB, on the assumption that they would not
peak together, and several entry points had no budget. With one shared worker and cgroups on, 32 concurrent
requests killed that many workers (`go test ./test -run 'KillNoWorker|OwnWorkers'` with the old binary):

| Requests | Workers killed at 0b2bdf3 | Now |
| --- | --- | --- |
| REST commits to a directory of 40,000 files | 2 | 0 |
| Pages of 1,000 names of 500 control characters, which JSON escapes sixfold | 3 | 0 |
| Logs with a commit message of 1 MiB of control characters | 5 | 0 |
| Two pushes of 3,000 refs with 490 directories each: the conflict check kept a map entry for every directory | 2 | 0 |

Delta chains in small packs, 1,000-file commits, and fetches of a 14 MB tree with 10,000 haves killed none,
because each had its own threshold. Six repositories of 90,000 refs, read in turn, were reloaded for 56 of 60 calls.

## Options

| Option | Result |
| --- | --- |
| A threshold and a reservation in each handler | That was the design. Each new handler, and each factor that a threshold overlooked, was a way to kill the worker |
| Calls wait for memory inside the worker | Not built. A call that waits holds what it has, which can deadlock; one that restarts still holds its request and its stack |
| Large actors in concurrent workers of their own | Not built. It needs a second set of budgets, and a bound on the CPU time of dozens of such workers |
| An account for each call, no waiting, and exclusive workers that keep their actors | Kept |

Whatever follows from the request alone is reserved in the node, where waiting costs the worker nothing. Whatever depends
on the repository is charged inside, mostly in three places that every handler passes: `odb.Store.Read`, `spill.Space`
and `revwalk.Walker.Spend`. A refusal is sticky and overrides the call's result, because callers in between turn errors
into verdicts, such as "revision not found". Effects and layers are the one input that arrives before a call can charge
it, so the node first answers with only their size.

The overflow waits in the node's fair queues for an exclusive worker. That was expensive while each call loaded its
actor and ended with a full collection. Now a worker keeps its last actors, and an actor above 6 MiB reserves one.

The main job on three nodes and two vCPUs of a busy machine, alternating runs, server CPU per operation in µs:
653, 799, 737 before and 723, 711, 668 with accounts. A run of 300 sessions made four exclusive calls, one for each
baseline's push.

With 96 clients mixing six kinds of large request on 24 repositories for 20 s, the shared worker's anonymous memory
peaked at 90 MiB. An exclusive worker peaked at 99 MiB, for a REST commit to a tree of 16 MiB.

A cgroup for every actor remains an option. With 1,000 uniformly active sessions and 128 such workers a node, an operation
cost 1,040 µs against 743 µs in shared workers, one run each.

## CPU time

An account also counts work. Above 1 MiB of memory or work a call takes one of two extra threads, or leaves.

Wrong guess: that this was enough. 200 clients whose pushes each inflate to 900 KB stayed just below it, and Go runs
goroutines in arrival order, so a small push waited for a whole round. Any threshold has such a flood. Work above
256 KiB a call now also draws on a token bucket. At first a call that found it empty became long. That gained nothing: on
saturated cores the long calls ran one after another, and none was refused. Now it leaves. A lower fixed threshold
would send ordinary 200 KB pushes to exclusive workers even when the thread is idle.

Likewise a stream of short exclusive calls never reached the 500 ms after which a worker is reniced. A call whose queue
has a backlog is now reniced at once.

`bench neighbours` with one node on two vCPUs, 300 operations/s and windows of 6 s, one run each. The machine had a load
average of 70 to 115, and the undisturbed p99 was between 11 and 113 ms, so only large differences mean anything.

| Tenant | p99 of the main job before, ms | After | Workers killed before | After | Tenant's operations before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-commits` | 1,983 | 30 | 4 | 0 | 44 | 87 |
| `many-refs` | 14,680, and 744 failures | 110 | 5 | 0 | 244 | 69 |
| `many-file-commits` | 1,770 | 116, 103 | 0 | 0 | 598 | 311, 313 |
| `compressible-pushes` | 1,049 | 836, and 434 failures | 0 | 0 | 4,767 | 3,375 |

The last row is a miss, and so is `mid-sized-actors` (479 ms). Both are closed loops of cheap requests that saturate the
node itself; how much of the delay is in the worker was not separated.

## The node

The former sizing rule named the heap and the shared workers. It left out up to 64 exclusive workers (8 GiB), the
catalog's block cache and socket buffers, and the default heap limit was 4 GiB in any container. The limit of the
machine or cgroup is now divided once, at start. One pool of permits for all exclusive workers would use a small
machine better, but calls wait for calls of other queues, on any node, so each queue needs a worker that no other can take.

The budgets inside the heap shrink with its limit. The buffers of the Raft log and of peer connections do not.
