# Every large file reserves its space while it is written

## Problem

Watermarks were checked when an operation began, and only for some. Spools, pulls of unknown size, archives, one-off packs, spill files and
the rewriting of old packs then wrote until the disk was at 0. Model-run tests did that with a read token, with one push, and with an upgrade.

**Invariant:** a write to such a file first deducts its size from the free space, and fails if less than the watermark of its kind would remain.

## Design

`diskspace.Monitor.Reserve` is the only place that decides. `chunkfile.Writer` calls it for each chunk of 512 KiB, in a worker through its node.
Before it refuses, it takes a new sample and has the cache evict. The watermarks are in `monitor.go`, and the manual has them as a table.

| Option | Verdict |
| --- | --- |
| Reserve the whole size, and release it afterwards | Not built. A push has no known size, and a killed worker would leak its reservation |
| `fallocate` | Not built. It fails only at 0, so it cannot keep a reserve for other kinds |
| Deduct each part from the last sample | Chosen. The next sample contains the written bytes, so there is nothing to release. Concurrent writers can pass a watermark by one chunk each |

Three rules came from cases that a plain watermark gets wrong:

- **A gateway that is a replica has a pack twice.** Its spools count as free space for extents, down to 544 MiB. Otherwise a push of 480 MiB would
  need 2 GiB.
- **Reads and small spools must work on a full disk.** Each kind of temporary file has an allowance that may use the disk down to 20 MiB.
  The first allowance for spools was 32 MiB, and the first watermark 36 MiB. An older reproduction, which pushes 60 MiB through a gateway with
  100 MiB free, failed with either.
- **A refused extent frees its space at once,** so placement would never see that the owner's disk is too small. The node therefore competes for
  leaderships as a full one for a minute. Its replicas do not move for that.

The refusal of a push moved from the advertisement to the request with the commands, because only that shows whether the push only deletes refs.

## Cost

A worker calls its node once for each 512 KiB that it writes to a file. Forks, small pushes and fetches without a file make no such call.
A gateway that has between 544 MiB and 544 MiB plus the size of a transfer now fails a push above 64 MiB, where it used to refuse all
writes meanwhile. It [sends the rest of a clone without the cache](../bugs/low-disk-failed-clones.md).

## What remains

- The spools of one repository are checked against its quota one by one, so 32 concurrent uploads can hold 32 times the quota until they end.
