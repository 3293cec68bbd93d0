# One hot repository

## Separate branches

One thread checks all pushes of a repository, and the target is 3,000 a second. At first that thread was 81%
busy, a quarter of it with compaction. Cells are pushes/s on a quiet guest, in alternating runs.

| Option | Before | After | Outcome |
| --- | --- | --- | --- |
| Compact at 512 packs instead of 128 | 2,499; 2,392 with 256 clients | 2,570; 2,278 | No gain |
| One more thread while a compaction runs (7f669cb), 5 s | 2,157, 2,404, 2,519 | 2,842, 2,672, 3,071 | Kept |
| The five changes below, and a cheaper node (6d80b4f), 20 s | 2,069, 2,863, 2,885 | 3,503, 3,909, 4,207 | Kept |

Each change was measured by itself in one process on a busy guest: 25,600 pushes in batches of 64, with a
compaction after every fourth batch. Cells are µs per push, the median and range of three runs.

| Change, cumulative | Checking | Compaction |
| --- | --- | --- |
| None | 162 (149 to 171) | 214 (192 to 216) |
| Inflate each delta once | 148 (138 to 156) | 213 (202 to 227) |
| Share recent lookups between versions of a store | 132 (109 to 152) | 206 (166 to 232) |
| Read ahead in a merge, instead of one system call an entry; reuse the sets of the diff proof | 125 (123 to 128) | 106 (93 to 113) |
| Minor and major compactions; this loop ran no major one, and so ended with 23 packs instead of 3 | 158 (155 to 161) | 114 (107 to 114) |
| A Bloom filter in each fanout bucket of an index | 138 (120 to 147) | 89 (80 to 96) |

### Short runs hid a stall

Five seconds never reach a large merge. In 25 s a merge took over 2 s, no other could run meanwhile, and
the repository reached the backlog limit. Now packs from 1 MB belong to a major compaction and newer ones to a
minor one. Their ranges are disjoint, so both run at once. On four busy vCPUs, batches refused for the backlog went
from 62 to 0, and the slowest push from 315 to 156 ms, at equal throughput. The price is up to 16 more packs for a
lookup to pass, which the Bloom filter mostly recovers.

## One branch

Sixteen writers race, and the target is 20 times the peer's winners per second. **Missed:** 6d80b4f reached 196,
200 and 212 a second beside 11.9, 11.8 and 12.9, which is 16.4 to 17.0 times.

A round is one writer's sequence, and nothing in it can overlap: a fetch, the push's advertisement (1.1 ms), and the
push up to its commit (2.1 ms). A single writer without rivals reached 306 a second in the one undisturbed run, so
the target of about 245 leaves 0.8 ms a round for the other 45 requests. The busiest node uses 1.5 of 8 vCPUs, so
follower reads were not built.

Timing the leader showed that the winner's `Prepare` took 1.6 ms instead of 0.66 alone. When the winner changes, the
benchmark's commit is no plain diff of its parent, and fifteen fetches that rebuild objects were ahead of it in the
worker. The following is from four busy vCPUs shared with the generator, three runs each, where identical runs differ
by 10%.

| Option | Winners/s | Winner's `Prepare`, ms | Outcome |
| --- | --- | --- | --- |
| None | 107, 109, 107 | 1.6 | |
| Identical incremental fetches share one actor call | 105, 109, 115 | 1.4 | It halved the calls; [removed later](shortcuts.md) |
| Also compress rebuilt objects of a thin pack at the fastest level | 115, 116, 118 | 1.3 | Kept |
| Delay a push's advertisement while the contended ref is being updated | 128, 141, 142, against 152, 144, 149 | Not timed | Dropped, although it avoided two thirds of the losing uploads |

Sending stored pushes from the leader seemed to cost 13% here in three pairs of runs. Four more pairs in balanced
order showed no difference: 136 against 132.

A later measurement on 16 vCPUs, with both kept options, was spoiled by contention on the host: the peer fell to
between 5.1 and 8.0, and gitfleet to between 91 and 166. A build without stored pushes, in calmer moments of that
measurement, reached 191, 225 and 242. The same contention took separate branches to 1,851, 2,513 and 3,833 pushes/s.

### The benchmark did not rebase

Each writer committed its own tree on the fetched parent, which discarded the rivals' work and made a fetch 19 KB instead
of 1.3 KB. Writers now build on the winner's tree, as after `git pull --rebase`, so the figures above are for a different
workload than those in [measurements-0b2bdf3.md](../measurements/measurements-0b2bdf3.md#one-hot-repository). The target is still missed.

Confirming a rejected batch outside the repository's write queue was expected to let the next winner start sooner. In 12
alternating runs on a busy guest the median was 167 winners/s against 185, so it was not committed.
