# Streaming the databases of a snapshot

## The problem

With 204,000 written replicas on a lost node, the repair copied 1,500 a second, and the p99 of the other repositories rose
from 10 to 512 ms. `tar` with one sync copied the same files at 14,500 a second on one core. Each database cost an HTTP request,
a call to a worker, a temporary file, a sync and a rename: about 2 ms of CPU, none of it charged to the limiter.

## The invariant

When `FetchSnapshot` returns, every database that the snapshot's catalog names is durable on this node, is intact, and has
the catalog's effect id at the catalog's sequence number, unless every replica has reported it damaged or the log releases it.
Until the catalog is stored, no file is trusted: the next fetch verifies and syncs again whatever it finds.

| What else touches the files | Why it is safe |
|---|---|
| A checkpoint of the receiver | A replica with state gets its copies in the incoming directory, as before. One without state checks that again under the lock of each database |
| A checkpoint, compaction or collection of the source | The receiver refuses a file whose tables are ahead of the catalog, and asks for the retained one with the single-file request |
| A purge | The source no longer has the file, and the single-file request reports the release |
| A power loss | No catalog names an unsynced file. A failed sync removes its files, which the page cache would otherwise show as intact |
| A low disk | Below 1 GiB nothing is streamed, and page deltas work as before |
| An upgrade | 06eae7c answers the batch request with 404, and never sends it. Both directions then copy single files |

## The design

The receiver asks for 256 repositories at a time. The source only reads and sends files of up to 1 MiB. The receiver verifies
each in memory, writes it under its final name, and calls `syncfs` for each batch or 4 MiB. Both charge each file to the
limiter as elastic work. A node has at most 8 snapshots and 8 requests for databases running with each source.

The batch has no error cases of its own. A file that is missing, damaged, large or ahead goes to the single-file request,
which already tells a release from a lagging source, and a damaged copy from a lost database.

| Option | Result |
|---|---|
| One archive of the shard's directory | A shard of 12,500 files would use one core at each end, and could not resume or skip files |
| Verify on the source, in a worker | It adds a call and a second read, and does not cover the bytes that the receiver stores |
| Check only the checksums of the records | It takes 10 µs instead of 152 µs, because opening SQLite dominates. But a file with a damaged free list would be copied and then fail every checkpoint |
| A sync for each file, started together | Still one flush of the device for each file. Batches of up to 4 files do this, because `syncfs` also writes other dirty pages |
| Rows of per-shard segment files | It removes the inodes, but each repository has to keep its own database |

## The budget

A count of 8 moves for each node suits 36 large replicas. With 6,144 small ones, a move is mostly its three membership changes,
so the count must grow. Names hash evenly, so the planner can use shares without knowing sizes: a node runs `--max-moves` for
each 256 replicas of the fullest node, and the cluster moves at most 1/32 of its shards. The loss of one machine in 100 fits in
that at once. The loss of a zone does not, and then the shards with the fewest live copies go first. The limiter, not the
planner, decides how fast the moves run.

## Few large shards

Four nodes with 64 shards shared four cores and one disk, without load. The 42,905 databases of the lost one were repaired in 5.9 s:
7,300 a second, with 0.38 ms of CPU for each instead of about 2 ms. The cores were the limit. `tar` with one sync takes 0.09 ms for
each such file, and copied 12,800 a second on a quiet 32-core machine. Verification is about half of the difference. This is one run.

With 200,000 replicas beside sessions, [one run](../../docs/performance.md#failures-and-repair) of `bench repair` missed the targets for the rate, the p99 and refusals. The servers used 8.7 of 16 cores during the repair,
against 7.2 before it, so their CPUs were not the limit. The limiter and the shared disk are the candidates; the run was not profiled, and the cause of the refusals during the return is not known.
The benchmark took 10.5 minutes, of which the forks and their first checkpoints took 3 and the end 3.

## Many small shards

Four nodes shared four cores and one disk, without load. The lost one had 31,000 to 33,000 databases in about 1,500 replicas,
as many for each shard as 130,000 would give at the default count. Each figure is one run.

| Step | Repair, replicas/s | CPU for each | Return of the node |
|---|--:|--:|--:|
| Streams, bases and the budget | 1,860 | 1.39 ms | 36 s |
| A small catalog is written as a batch instead of ingested; replicas are destroyed concurrently; a shard that the node never led does not scan the ref cache | 2,880 | 0.87 ms | 15 s |
| The export of a catalog ends with a request, so its connection is reused | 3,300 | 0.74 ms | 18 s |

The three changes of the second row were measured only together. The wrong guess was that the files would dominate. With 21 for
each shard they take about 45% of the CPU, and more than half of that is SQLite's check of the structure, mostly the parsing of the
schema. The rest is about 8 ms for each move, spread over Raft, the placement rounds, syncs and Pebble's compactions, with no item
above 12%. The next step would be to check the structure in package `sqlitefile`, which reads the rows in a fifteenth of the time.
