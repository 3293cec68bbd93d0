# A proxy on the agents' host

## Problem

45% of an operation's server CPU was the client's new TLS connection, and another fifth was the hop from a random node to the
owner. Git cannot keep a connection between commands, follow an owner, or retry. A process on its host can do all three.

## Invariants

1. The proxy has no authority. Every ref, pack and refusal comes from a request that began after the client's request.
   It answers only the challenge, and capabilities that cannot change for the client's token.
2. A node starts only an attempt of a push that the proxy knows, and a further one only if no earlier one can be applied.
   So at most one attempt of a push is applicable, and the proxy can name it.
3. A client gets exactly the response of one transmission, the result that committed with its push, a refusal after which nothing is
   applied, or "unknown".
4. Each request names the last forced recovery that the proxy knows, and only a node that has it can name a later one.

What else touches the data: attempt records leave their ring by count and age, and resolution then fails, which is "unknown". A forced
recovery that drops an attempt's base refuses its resolution. Deletion and revocation make it "unknown". No stored form changes. Tunnels
need cluster version 5, because an earlier owner would treat their pushes as possible duplicates.

## The protocol

An echo server on one core, with requests of 500 and responses of 600 bytes over TLS. Cells are its CPU time in µs for each request, in three
runs on a busy machine. "Coalesced" adds a goroutine that joins the writes of all streams. With 1,000 nodes and thousands of proxies, a
connection rarely has two requests, so the first column is the one that counts at scale.

| Protocol | 64 connections, 1 request each | 4 connections, 16 requests each |
| --- | --- | --- |
| Bare TLS, a connection for each request (the floor) | 13, 13, 17 | 13, 14, 14 |
| net/http, HTTP/1.1 | 33, 38, 39 | 35, 36, 38 |
| x/net/http2 | 66, 77, 84 | 58, 60, 61 |
| x/net/http2, coalesced | 52, 64, 70 | 32, 44, 49 |
| smux, a stream for each request | 56, 83, 88 | 54, 54, 58 |
| smux, coalesced | 45, 53, 56 | 25, 25, 30 |
| smux, reused streams | 27, 28, 30 | 17, 17, 18 |
| smux, reused streams, coalesced | 27, 33, 36 | 7, 7, 16 |
| yamux, a stream for each request | 60, 75, 92 | 57, 64, 68 |
| yamux, coalesced | 39, 40, 47 | 19, 22, 22 |
| yamux, reused streams, coalesced | 16, 20, 23 | 4, 5, 6 |
| gRPC, unary | 29, 30, 43 | 18, 20, 29 |
| **gRPC, reused streams** | **18, 24, 26** | **6, 6, 8** |

Reusing streams matters more than the library, because opening and closing one costs frames and wake-ups. gRPC is within 4 µs of the best row without a writer
of our own, and it has the cancellation, the limits and the graceful close that a public port needs. I had expected HTTP/2 to be good enough. It would have cost a third of the budget.

The tunnel starts with an HTTP upgrade. ALPN `h2` would have attracted git itself, and needs a second mechanism without TLS.

## Request ids

| Option | Verdict |
| --- | --- |
| An idempotency record for each push | A catalog row for 24 hours: 2.6 billion rows at 30,000 pushes/s |
| One nonce from the proxy, with a base index that the node chooses | Unsafe. An abort is found only after the attempt's base, so a late node could choose a base beyond it |
| Resend the same attempt | The copy can be rejected as stale before the owner looks at the attempt |
| **The proxy supplies the [attempt](attempts.md), and confirms each further one** | Chosen. It adds no storage: every write has a record of 24 bytes in the ring already |

The advertisement's response carries the base index, so a push is one frame each way. A large push outlasts its base, and costs one more round trip.
A push that is wholly rejected writes nothing. Its resolution commits an abort, and the resent push is decided afresh, so the client still sees one decision.

REST writes are rare and use their idempotency keys. Only a success is recorded there. After an interruption, a delayed first transmission could still
be applied after a rejected second one, so that rejection is reported as "unknown".

The hop from git to the proxy could duplicate a push too. The proxy closes the connection after the advertisement, which costs little on loopback, and libcurl
resends only on a reused one. I first thought that this sufficed. The fault workload puts an HTTP proxy in front, which hides the close, and JGit resends on any connection.
Both now get the cluster's [stamps](push-stamps.md) as well. An HTTP proxy that adds no header cannot be recognized, so every push needs an advertisement
after the last identical push. A copy through such a proxy still passes if the same token advertises between the two transmissions.
Remembering pushes for longer would not end that, because a restart of the proxy is the likeliest cause of a copy. Giving every push a stamp would. But git with a credential helper could then
repeat an update only twice a day, the loser of two identical updates would get an unknown outcome, and each push would pay the owner's check. That is not built.
The stamps of a direct connection [followed later](../bugs/proxy-applied-copies.md), without the first of those costs.

## Two requests for a fetch

Protocol v2 has three, and the first returns only constants and the object format.

| Option | Verdict |
| --- | --- |
| Answer in protocol v0 | It advertises every ref, and loses unborn branches |
| Fetch the refs with the first request, and answer `ls-refs` from them | A client with pooled connections could get the refs of an earlier command |
| Remember the format by name | A name can be reused with another format, which would fail a command |
| **Remember it for a token that names one repository** | Chosen. The first fetch of a token, and each fetch of a namespace token, has three requests |

Load refuses only the first request of a command, so the node runs the skipped advertisement in its own process before the `ls-refs`.

## Large bodies

A request is spooled whole, so that it can be sent again. A response is held back for up to 2 s or 64 MiB, because only then can any other response replace it.
gRPC limits the unread bytes of a stream, but not those of all streams. So a node waits after the first full frame until the proxy has one of 32 slots. Without that, 500 clones could each fill a window of 512 KiB.

gRPC's buffer pool has nothing between 32 KiB and 1 MiB, and clears what it returns. A frame with 32 KiB of data took the larger size, which was 8% of a node's CPU in the main job. The codec now has its own pool.

## The pack cache

| Option | Verdict |
| --- | --- |
| The node hashes each block of a response | It still reads and hashes every byte, which costs about as much as encrypting it |
| The node names extent ranges, and the proxy builds the pack | Not built. It would also share the baseline between forks that have pushes, but moves framing and the pack's checksum into the proxy |
| **The node names the whole pack by a hash of its plan** | Chosen. It matches the [hot packs](pack-streaming.md), and a session clones before it pushes |

The first clone fills the file at the pace of the node, and the others wait for it, so a slow client delays nobody. The files are unlinked and have a CRC-32C for each block in memory.
Files that outlast a restart would need a stored hash, and would keep purged bytes on a stopped host for ever.

## Routes

A proxy never loads the placement map: thousands of them would fetch it at each change. A response names the owner if another node has served it. The proxy
dials that node in the background, and meanwhile uses any other. An idle connection closes after five minutes. Beyond 400, requests are forwarded.

gRPC tests a silent connection after 10 s at the earliest. So the proxy probes a node for which a request has waited 0.5 s, and gives it 2 s to send any byte.

## Measured

`bench fleet --sessions 5000` with 12 nodes on 12 vCPUs of a quiet 32-core machine, in three alternating runs of 20 s. Eight proxies without a cache shared the other 20 vCPUs with the generator.

| | 06eae7c, direct | Through proxies |
| --- | --- | --- |
| Operations/s per server core | 761, 804, 864 | 1,457, 1,583, 1,661 |
| Server µs per operation | 1,315, 1,243, 1,158 | 686, 632, 602 |
| Proxy µs per operation | | 579, 526, 508 |
| Operations/s per core, with the proxies' | | 791, 864, 901 |
| Push p99 at 10,000 operations/s and 2,000 sessions, ms | | 29, 24, 24 |
| Fetch p99 there, ms | | 22, 18, 18 |
| Failed operations when a node is killed at 70% load | | 0, 0, 0 |

That is **1.97 times, which misses the required 2.3**, and 2.4 times the floor of 250 µs. The work has moved to the agents' hosts more than it has disappeared.
The 256 clients left the nodes 12% idle, and an operation costs more at lower load: 740 to 800 µs at 10,000 a second. The gain of each part was not measured by itself, nor was that of the cache.

The profile is flat. These are shares of the node processes, from six nodes on two cores of a busy machine. Workers add a fifth.

| Part | Share | What could reduce it |
| --- | --- | --- |
| Writing to tunnels, with TLS | 11% | The pack cache, since clones are 29 kB of the average operation |
| Reading from tunnels | 6% | One request for a fetch, by sending the expected pack with the refs |
| Messages to and from peers, without Raft's own work | about 15% | One term report for all reads that wait for a follower. Each of the 1.4 reads of an operation has its own |
| Pushes on the owner | 10% | |
| Raft, applying and the log | about 18% | Larger batches, which come with saturation |
| Planning fetches, advertisements | 11% | The skipped advertisement is 2%, and could be a flag of `ls-refs` |
| Scheduler and polling | 6% | |

In the proxy, the kernel's handling of loopback connections is the largest part. With 500 slow clones of 3 MB its peak was 116 MB, of which 52 MB were the mapped binary.
Each connection to a node adds 54 kB, so 400 of them beside those clones would exceed 128 MB.

## With caches, at saturation

The first measurement left out the pack cache, which the systemd unit has, and did not saturate the nodes. These are three alternating runs of 14 s on the same
kind of machine, with 5,000 sessions. The host took CPU time from the first pair. No answer was wrong, refused or failed.

| | 06eae7c, direct, 256 clients | Proxies with caches, 1,024 clients |
| --- | --- | --- |
| Operations/s per server core | 776, 849, 852 | 1,889, 2,188, 2,246 |
| Server µs per operation | 1,289, 1,178, 1,173 | 529, 457, 445 |
| Operations/s per core, with the proxies' | | 1,085, 1,233, 1,264 |
| Push p99, ms | 101, 85, 84 | 233, 199, 195 |

That is **2.58 times**, and 1.8 times the floor. The goal of 3 is missed. Neither column is within the p99 limit of 50 ms, and neither 30,000 sessions nor a window of 330 s was measured.

The same machine type gave these for 256 clients, in three alternating runs of 8 s, with the nodes 13 to 20% idle. The host again took CPU time from the first pair.

| | Without caches | With caches |
| --- | --- | --- |
| Operations/s per server core | 1,406, 1,583, 1,586 | 1,714, 1,811, 1,787 |
| Push p99, ms | 69, 60, 54 | 69, 53, 58 |

So the cache gains 1.13 times by itself, and the fourfold clients about 1.2 times. **With as many clients as 06eae7c had, the ratio is 2.1.** 06eae7c was not run with 1,024.
The first column includes the changes of code below and equals the first measurement, so they gained nothing that these runs show.

These single steps were tried with six nodes on two cores of a busy machine, where equal runs differ by up to 12%.

| Step | Result |
| --- | --- |
| The pack cache | 730 µs became 649, in one run each. Sending packs fell from 3.7% of a node to 0.9% |
| `model.ShardTable` instead of `sync.Map` for groups, owners and routes | Those lookups were 2.2% of a node, presumably as cache misses. Too small to time |
| Pooled small frames, no header map, no keepalive timer for `ls-refs`, catalog keys on the stack | The sites were about a tenth of the allocations, or 1% of a node. Too small to time |
| A term report waits up to 2 ms for another frame to the same node | Dropped. 555 and 494 µs against 500 and 509, and 1.70 and 1.31 writes to peers and workers for each read against 1.65 and 1.60 |
| One request for a fetch | Not built. The pack would come from a request that began before the client's, against invariant 1 |

I had expected batched term reports to gain most. But a saturated node's writer already joins what one poll of the network produces, and with 1,000 nodes
two reads rarely share a follower. Joining the responses to one proxy has the same limit.

What remains is flat. Workers use a fifth of the server's CPU time, and a node allocates about 26 kB in 220 objects for each operation.

| Part of a node, in the three saturated runs | Share |
| --- | --- |
| System calls, which overlap the other rows | 17 to 18% |
| Allocation and collection, which overlap too | 13 to 17% |
| Tunnels: writing; reading | 6 to 9%; 5 to 6% |
| Peers and workers: writing; reading | 8 to 11%; 5% |
| Fetches, without their admission | 14 to 15% |
| Their admission, which is the skipped advertisement | 2 to 3% |
| Pushes and their advertisements | 12 to 14% |
| Raft's executor; applying; syncs | 9%; 3 to 4%; 2 to 4% |

At saturation 2 to 4% of the reads are repeated without a term report, presumably because it took more than 25 ms. Three times would need another 14% of the CPU time, from several of these rows.

## Wall time of git

Git 2.39.5 pushed and fetched one changed file of 100, with a relay that adds 1 ms to each round trip and to each new connection. Both paths reached the same one of three nodes, so the
proxy had no direct route. Cells are the medians of 15 alternating commands, in ms, for three runs on a quiet machine.

| | Push | Fetch |
| --- | --- | --- |
| HTTPS | 69, 66, 65 | 66, 65, 64 |
| HTTPS with an empty `GIT_SSL_CAPATH` | 33, 30, 30 | 34, 33, 32 |
| Proxy | 27, 27, 25 | 29, 27, 26 |

The proxy takes **0.38 to 0.43 times** as long as unconfigured git. Nearly all of that gain is the CA directory that git no longer loads: against the second row it is 0.81 to 0.88 times.

## More clients than connections

In the run at full size, a proxy refused requests while the cluster was slow. At its 512 connections, each new client evicted one that was between two requests of
a command, or got 503 itself. A node does that on purpose, because its client can go elsewhere. A proxy's client cannot.

| Option | Verdict |
| --- | --- |
| More connections | Each can cost 100 kB during a clone, and the proxy has 128 MB |
| Wait until any connection ends | 511 idle ones would leave one slot for all commands |
| **Wait in the kernel's backlog until one ends or has been idle for a second** | Chosen. A waiting client costs the proxy nothing. If neither happens for 10 s, as with 512 feeds, it refuses as before |

## The proxy's own CPU

In a profile on a busy machine, system calls were 43% of the proxy. Writing to clients was 20%, which on loopback includes their receiving, closing their connections 9%, accepting them 7% and the
tunnels 17%. Allocation and collection were 11%. Only the last row was changed: a small request is no longer copied, and the heap may grow to five times its live bytes. Git opens a
connection for each command, so the rest needs a client that keeps one.
