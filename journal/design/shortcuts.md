# What each shortcut is worth

## Problem

Speed had been bought with special cases, each measured in the main job without TLS. The rule now is that one
stays only if it saves 5% of the fleet scenario's CPU, or if another target needs it. The removals together may
cost 3%. [http-server.md](http-server.md) and [term-reports.md](term-reports.md) cover the request path.

## Method

The guest was busy, with a load average of 60 to 90. The cluster was a scale model of the fleet scenario: three nodes
on three vCPUs, client TLS, uniform traffic over 6,000 or 6,500 sessions that were set up push by push, and
checkpoints. An operation cost about 1,250 µs, a fifth of it in the workers.

| Method | How | Identical builds differ by |
| --- | --- | --- |
| Switch | One cluster reads switches from a shared mapping. They change in random order every 0.1 s, for 100 s | 1.3% of all CPU; the standard error is 2% |
| Workers | The workers of one cluster run different builds at the same time. CPU is divided by pushes, in up to three windows of 20 to 60 s | About 5% of a worker's CPU, or 1% of all |
| Hot | Four clusters run `hot-repository` in turns of 0.3 s. The figure is worker CPU per push | 4% |

One thread checks all pushes of a hot repository, and that target is met by 13 to 19%. The target for more
repositories than fit in memory ("cold") is met by 4 to 8%. Linked figures are from earlier entries.

## Results

The second column is the rise of the fleet scenario's CPU without the shortcut.

| Shortcut | Fleet | Elsewhere | Outcome |
| --- | --- | --- | --- |
| Identical concurrent fetches share a call | 0%: no call was shared | None in `hot-branch` either, where stored pushes answer the fetches | **Removed** |
| Lookup hints and a filter array, shared between versions of a store | 0% (workers) | 0 to 3% (hot) | **Removed** |
| Raw `preadv2` for short reads | 0.7 to 2.5%; 1.3 and 1.5% in the longest windows (workers) | 0% (hot) | **Removed**, and [restored later](worker-cpu.md#useless-wake-ups) |
| The leader's ref cache | 16% (switch) | | Kept |
| Timer slack | 9 and 12% (switch) | | Kept |
| The leader's stored pushes | 11% (switch), less 0.6% for proving and storing them | [17% cold](cold-repositories.md) | Kept |
| Whole responses of hot packs | 6% (switch) | [A quarter of a clone](pack-streaming.md) | Kept |
| Cached checksum state of a pack | 2% (switch), within the error | [Over half of a streamed clone](pack-streaming.md) | Kept for bursts of clones |
| Decoded catalog rows | 3% (switch), within the error | [4 to 5% of a node, cold](cold-repositories.md) | Kept for the cold target; it is one library LRU |
| `git/inflate` instead of klauspost/compress | 2.1 to 3.4% (workers) | Indexing a 25 MB pack of 4 KB texts: 0.45 s of CPU against 0.73 to 0.81; `git index-pack` took 0.83 to 0.92 | Kept: it alone would use up the 3%, and indexing a large push would be barely faster than git's |
| CLOCK instead of the library's LRU list | 1.1 to 2.3% (workers) | 13% (hot) | Kept for the hot repository; the list saves only 50 lines |
| A Bloom filter for each small pack | 0.4% (workers) | 13% (hot) | Kept for the hot repository |
| The SQLite page decoder | 0.04%: 0.002 reads an operation | Reading 30 packs takes 24 to 30 µs, and 246 to 269 through SQLite | Kept for the cold target. At 0.37 activations an operation, 54% of the main job's throughput would become as little as 47% |
| One more thread for background calls | Costs 0.02% of the profile | [A fifth more pushes to a hot repository](hot-repository.md); [push p99 in checkpoints](cold-repositories.md). No gain was visible on three busy vCPUs | Kept for those targets |
| Heap headroom | Not visible in the profile | [Node growth of 36 to 56 MiB instead of 66 to 70](many-refs.md) | Kept for the limit of 64 MB |

The removals cost about 1.4% in all and delete 190 lines besides tests.

### The ways to answer a fetch

| Way | When | Basis |
| --- | --- | --- |
| Cached refs | Advertisements, and so empty fetches | Above |
| Stored pushes | Up to four commits behind: 0.37 fetches an operation | Above |
| The actor's traversal | Everything else: 0.01 fetches an operation, with clones | The general mechanism |
| A pack that is a commit's diff, taken whole | Within that traversal | [Fetches with an empty object cache](object-selection.md) |
| Leading packs, taken whole | Full clones | [0.34 s instead of 3.5 to the first byte](object-selection.md) |
| A derived clone; one of a nearby commit; a boundary by difference | Clones of shared packs | [derived-clones.md](derived-clones.md), [new-deltas.md](new-deltas.md) |

The last three rows serve clones and the few fetches that reach the actor. Each was later switched off by itself, on a generated history of
5,000 files, 500 commits and 54 pushes. The table has the median of 31 plans with an empty object cache, on a busy machine. None was removed.

| Way | Request | With, ms | Without, ms |
| --- | --- | --: | --: |
| A commit's diff | 5 pushes behind; 54 behind | 0.04; 0.54 | 2.1; 19 |
| Leading packs | The first full clone | 1.9 | 17 |
| A boundary by difference | A depth-1 clone after one push | 1.3 | 3.9 |

Not measured again were the buffer pools, or the caches of layers, open indexes, reachable sets, rebuilt entries and remote chunks, which hold
what the forks of one parent share.

## CPU of a small push

No gain was found that holds everywhere. The profile of a worker is flat, and its code and data are cold at each push.

| Part | Share of a worker |
| --- | --- |
| Rebuilding delta bases | 21% |
| The rest of `Prepare` | 30% |
| Updating tables in checkpoints; a third of it is ext4 searching for a free inode | 12% |
| Sleeping and waking | 13% |
| Receiving and answering calls | 10% |
| Garbage collection | 6% |

Wrong guess: that the recently added accounting was a cost worth cutting. Of all CPU, scheduler permits are 0.8%,
contexts 0.8%, timers 0.3%, quota accounts 0.1% and visibility checks 0.02%. Pings do not appear.

| Option | Fleet | Hot | Outcome |
| --- | --- | --- | --- |
| Cache only the trees of a push | -1.2 to -2.4% with the LRU list, which only equals CLOCK | Not run | Dropped |
| Also cache blobs from a delta depth of 16 | 0% with CLOCK | +24% | Dropped: a hot repository's blobs fit in the cache |
| Timer slack of 3 and 10 ms | -1% and -5%, with an error of 2.5% | Not run | Dropped: with 10 ms, throughput fell by 9% |
| A longer journal, for fewer table updates | At most -2.5% | | Not built: readers rely on its limit, so it changes the format |
