# The cost of the fleet scenario

## Problem

The user's shape has TLS, many nodes and more sessions than two workers hold. There 0b2bdf3 needed about 1,450 µs of
CPU for an operation, against 330 on three plain nodes. The target was half of that. **It is missed**:
in windows of 330 s, 29e59e8 served 811, 730 and 890 operations/s per core, and 0b2bdf3 630, 692 and 634.

## Method

Most of the work was done on a guest with a load average of 30 to 120, where identical runs differ by 20%.

| Name | How | Error |
| --- | --- | --- |
| Profile | 8 nodes on 8 vCPUs under `perf`. All samples are divided by those in X25519, whose work is constant | About 4%; more when the load changes |
| Time-sliced | Up to five such clusters, whose generators take turns of 0.6 s | About 3% |
| Quiet | 12 nodes on 12 vCPUs of an otherwise idle guest, 3,000 sessions, three alternating runs | 2 to 3% |

## Roofline

The budget was 720 µs. These are the shares of a profile in which every actor is resident, scaled to the 1,010 µs
of the quiet runs. The counts are computed from the mix.

| Work | Per operation | µs | Can it be less? |
| --- | --- | --- | --- |
| X25519 twice and a P-256 signature | 1 handshake | 126 | Not with crypto/tls, which has no hook for the key exchange. A loop of only these takes 105 µs on this guest |
| The rest of the handshake: key schedule, parsing, allocations | 1 | 86 | Not with crypto/tls |
| Client sockets: accept, 3.6 sends, 5 receives, close | 1 connection | 122 | By about 35 µs, with an epoll layer of our own |
| Sockets between nodes | 7 messages | 75 | Only without confirming reads, or with leases |
| Context switches, Go's scheduler and its monitor | 12 wake-ups | 58 | By a third, with one thread a node |
| Three log writes | 0.8 entries | 49 | By half, for 4 ms more on every push |
| Encrypting and sending clones | 28 KB | 23 | No |
| Inflating, hashing and checking pushes | 0.27 pushes | 106 | By little; see [worker-cpu.md](../design/worker-cpu.md) |
| **Sum** | | **645** | About 565 |
| HTTP, tokens, admission, routing | 2.6 requests | 134 | Ours |
| Frames, TLS between nodes, Raft, applying, the owner | | 180 | Ours |
| Garbage collection and the rest | | 51 | Ours |

Three database writes add 1 to 2% when checkpoints run. So reaching 720 µs would leave 75 to 155 µs for everything
that now takes 365. That part has no hot spot: no function of ours exceeds 1%. It runs on cold caches, since every
wake-up handles about one request. With 768 clients instead of 256 the same build needs 10% less CPU.

Wrong guess: that a handshake costs its public-key operations. With the rest of crypto/tls it costs twice their loop.

## Each change by itself

| Change | CPU per operation | Outcome |
| --- | --- | --- |
| [One HTTP server](../design/http-server.md) | -9% (profile) | Kept |
| [A push on one connection](../design/git-over-http.md#the-silently-repeated-push) | -7% (profile) | Kept |
| [Leader and follower asked at once](../design/term-reports.md#any-gateway) | 0% | Kept for its round trip |
| Shared workers that grow | With 2,500 sessions a node, activations per push fell from 1.0 to 0.12 within a minute, and to 0.02 with eight fixed workers. Worker CPU fell by 41 and 52%, and all CPU by 11 and 27% (profile, one run each) | Kept |
| Timer slack of 3 ms instead of 1 | -2, -5 and -6% (quiet) | Kept. [10 ms](../design/shortcuts.md) lowers throughput |
| Without reused goroutines (`idlepool`) | +2, +3 and +8% (time-sliced) | Kept: the mean is at the limit of 5%, and two packages share it |
| [Three shortcuts removed](../design/shortcuts.md) | +1.4% | Kept |
| Huge pages for the node's heap | -7% in one profile; 0% on the quiet guest | Dropped |
| Profile-guided compilation | +3% (time-sliced) | Dropped again |
| Up to 8 ms between log syncs, by the mean number of waiting groups | -1% (time-sliced) | Dropped |
| Polling the network every 2 ms, on one thread | +4% against one thread alone (profile) | Dropped. Under load the messages to a peer are already further apart |
| One thread a node, released during `fdatasync` | -6% (time-sliced) | Dropped. It needs the runtime's private functions, and helps only nodes with one CPU |
| `SCHED_BATCH` | -4% (time-sliced) | Dropped: a small request could not preempt a large one |
| Pinning each node to one CPU | +2% (profile) | Dropped |
| A ballast of 96 MB; no yield before a write to a peer | +1%; 0% | Dropped |

Not built: a TLS handshake of our own on faster primitives, which could save about 100 µs and would make the project
the maintainer of a TLS stack; and skipping the confirmation of a fetch that follows its advertisement, which would let
a revoked token read.

## Sizing the shared workers

More workers hold more actors, but [each wakes for fewer calls](main-job.md), so a fixed large number would cost small
clusters 4%. The pool adds one when its newest worker evicts an actor. Only that worker is watched: after a change the
others still hold actors that have moved, and evict those. Jump hashing moves only the actors of the new worker. The
cost is memory, 128 MiB for each 300 active repositories, up to a third of what the workers may use.

## What the gains cost

Three plain nodes became slower: 374 to 391 µs against 320 to 334 on the quiet guest, before the change of the timer slack, and
717 to 775 µs against 535 to 580 time-sliced on the busy one, at 7316f04. The parser and poller that only they used are gone, and they pay for the scheduler,
the memory accounts and the connection limit like everyone else. In their profile `http.ReadRequest` is 3.7%, the
runtime's poller about 4%, and lingering 1.5%. Their target of 1.55x would need 212 µs, of which sockets, the log and
the workers alone take about 185.

## Node count

On 30 machines with 2 vCPUs and 200 operations/s each, with TLS, ten clusters of three needed 2,026 µs an operation.
One cluster of 30 needed 2,310 and 2,239. On one machine the answer depends on the method: 30 nodes on 8 vCPUs needed
1.8 to 2.2 times the CPU of three at saturation, and 0.72 to 0.76 times at an equal rate for each node, because a
nearly idle machine pays more for every wake-up.
