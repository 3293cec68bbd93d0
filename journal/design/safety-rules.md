# A direct test for each safety rule

## Problem

Five of eight bugs planted in 679e562 passed their package's tests, `test/largepush` and the default fault harness: among them a
large push acknowledged with one copy, a learner that confirmed a read, and pins beyond the first 1,024 that were ignored. Most
rules matter only when two faults coincide, which a random run rarely arranges. A killed process keeps its page cache, so no test
could notice a missing sync.

## Options

| Problem | Option | Verdict |
| --- | --- | --- |
| Rare orders of events | More random histories | Finds unknown faults, and stays. It cannot show that one given rule is guarded |
| | A scripted group without goroutines, in which each sync, application and link can be held (kept) | All its tests take 0.25 s |
| Owner and replica | Real processes | Seconds for each case, and a test cannot make one peer refuse one call |
| | Nodes with real workers in one process, one or two voters, and peers whose handlers the test supplies (kept) | About 10 s for the package on a busy machine. With two voters, load causes no demotion |
| Syncs | A file system interface in the product | It would test the wrapper, and miss any call that bypasses it, such as Pebble's |
| | `strace` attached to the test, and a model of unsynced contents and directory entries (kept) | No change of the product. It also fails each sync in turn, which finds ignored errors |
| Evidence | Patch files | They break with any nearby edit |
| | A fragment of code and its replacement, applied with `go test -overlay` (kept) | Two lines for each change. A change that no longer applies or compiles fails the run |

## Results

The changes were chosen by hand after reading the code, so the rate says less than an independent attempt would.

| Run | Changes | Caught | Survived | Did not apply or compile |
| --- | --- | --- | --- | --- |
| With the first new tests | 317 | 295 | 18 | 4 |
| Final | 358 | 358 | 0 | 0 |

Most survivors were in code whose existing tests had seemed sufficient. Each now has a test, except one that changed no result.

| Surviving change | Why the tests missed it |
| --- | --- |
| Deleting a ref ignores its old value | The table of ref rules had no stale deletion |
| A ref may name a hidden commit | The tests of hidden objects always sent a pack |
| The signature omits a token's scope and access | Random edits rarely changed only those bytes |
| The key of a derived pack omits the request; that of a cached response omits file or offset | No test of those packages compared two such requests |
| A compaction retires the files of packs that it did not merge | The actor's tests never deleted a retired file |
| A worker's limit is 256 MB | The test checked the usage, not the limit |
| A recycled log segment keeps its salt | Each batch pads its page with zeros, which hid the old frames |
| An interrupted handler or an undecodable response is reported as not applied | Not tested |

The new tests found no fault that loses data. One failure under load had a cause in the product: a membership change was
completed before the core knew that it was applied, so the next change could be refused as unavailable. An automatic demotion was the
first, wrong guess. 10,000 consecutive changes reproduced it in 9 of 10 runs, and in none after the fix.

Not covered: the trace does not follow a worker that is already running, and does not model the order of writes within one file.
Two tests wait 300 or 500 ms to see that nothing happens, so a slow machine can hide a fault from them but cannot fail them.
