# A series of landings in one pack

## Problem

256 writers landed 2,239 commits a second on one branch, against a target of 4,000. Each landing took 306 µs in the one thread of `Prepare`, and 140 µs
in its batch's replication and in compactions. The merge itself was 17% of `Prepare`. The rest followed from storing each result before the next merge:

| Part of `Prepare` | Share |
| --- | --: |
| Building, validating and adding the landing's own pack | 43% |
| Indexing the pushed pack | 14% |
| Advancing the history to the new tip | 8% |
| Within those, lookups in hundreds of small packs | 21% |

Every batch of 128 packs also made a compaction due, which cost a quarter as much as `Prepare` and needed a batch of its own.

## Invariant

Consecutive landings of Git clients on one branch form a **series**. Its tip and trees stay in memory, and its objects go into one pack.

**Each landing of a series gets the commit that it would get alone, and the pack is stored only if it is valid and all of them are accepted.**

The history stays at the first tip. That is exact while no two landings share an unlanded commit, an original or a copy, because the earlier ones then
add nothing that a later one reaches. A series ends at a landing that does share one, and at any other that is not a plain success: a conflict, a fast-forward,
a bad pack. The ordinary path decides that one, and the next series follows it, so the order is kept and a series rejects nothing.

| What else touches the data | Why the invariant holds |
| --- | --- |
| Validation, restricted forks | Each pushed pack is validated alone, and the result again like a pushed pack. If that fails, the rest of the batch takes the ordinary path |
| Rules for refs, attribution, resent pushes | They see one update for each landing, as before |
| Compaction, collection, forks, backup, repair, upgrade | The result is an ordinary inline pack of an ordinary effect |

## Options

| Option | Verdict |
| --- | --- |
| A cheap provisional pack for each landing, so that the merge code stays as it is | Not built. By the profile it saves 8%, because the real pack is still built and validated |
| Build and validate each landing's pack on a second thread | Not built. It keeps the lookups, the compactions and the 140 µs |
| Skip the second validation | Rejected. It is what refuses a merged `.gitmodules`, and what proves that the pack is complete |
| **One pack for a series** | Chosen |

## Results

`landing --clients 256 --duration 8s` ran on a quiet 32-core machine, with three nodes on 22 cores. **The target of 4,000 a second is missed.**

| | Landings a second | p99, ms |
| --- | --: | --: |
| A pack for each landing, one earlier run | 2,239 | |
| A series (45c55bf0b) | 2,837, 3,024, 2,784 | 190, 141, 248 |
| And pushed packs indexed ahead on a second thread (bdffc0b28, removed again) | 2,845, 2,787, 2,972 | 135, 147, 133 |

On a busy machine, `Prepare` fell to 0.61 times its cost, measured against the CPU time of a follower, and compactions to a sixth of `Prepare`. It now divides into
indexing the pushed packs (21%), merging (22%), building the pack (14%), validating it (19%), the history (6%) and the rules for refs. Hashing is about 8%.

The second thread was expected to give 10%. It gave nothing, so `Prepare` may no longer be what the time goes to: a batch of 128 takes 44 ms, of which it should be 24.
The owner's records and the apply explain about 6 more. The rest was not measured.

## Larger batches, and the worker's threads

The owner then timed each batch, in one run of 6 s for each row. **A larger batch gains nothing,** because 85% of the time is the worker's, at 270 to 295 µs a landing.

| Limit of a batch; clients | Landings a second | Landings in a batch | Period, ms | Worker | Replication |
| --- | --: | --: | --: | --: | --: |
| 128; 256 | 3,174 | 126 | 40 | 34 | 4.7 |
| 256; 256 | 2,905 | 128 | 45 | 38 | 5.5 |
| 256; 512 | 3,049 | 247 | 89 | 70 | 9.4 |
| 512; 1,024 | 3,015 | 497 | 170 | 145 | 15 |

A profile on another machine had only 210 µs of CPU time in `Prepare`. `threads.RequestAll` has no effect in a worker, which adds a thread for each long call instead. So each batch
changed `GOMAXPROCS` twice, and the runtime makes such a change wait for the end of a running garbage collection. Keeping the thread for 500 ms (14c8d57b) gave
2,949, 3,016 and 2,862 landings a second against 2,071, 2,770 and 2,956, on five vCPUs of a shared machine. That is within the noise, so it was removed again.

**The limit is the one thread of `Prepare`.** With 5 ms of replication for 128 landings, 4,000 a second leave it 210 µs a landing, which is its CPU time alone.
The target needs less serial work, such as validating the pack of a series while the next one is merged.
