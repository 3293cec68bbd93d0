# Damage to extents

## Problem

A chunk was verified before its first use and in transfer. Reading the code showed three gaps:

- A chunk damaged after its verification was read unchecked. A client's git notices that, but a
  compaction copies zlib streams without inflating them. It would have stored the damage under a new,
  valid checksum on all replicas, and retired the intact copies.
- A worker verified a mapped index once and then kept it indefinitely.
- An extent that nothing read could decay on one replica after another.

## Reads

| Option | Result |
| --- | --- |
| Verify the whole 512 KiB chunk on each read | Not built: many reads are a few hundred bytes |
| Verify more often | Not built: it narrows the window and cannot close it |
| Checksums between the blocks | Not built: an index could no longer be mapped as one slice |
| A table of one checksum per 4 KiB after the content (kept) | 0.1% more disk; the cost is below |

`BenchmarkRead` in `chunkfile`, from the page cache on a busy machine, in µs:

| Read | Plain `pread` | CRC-32C, one run | CRC-32 (kept), three runs |
| --- | --- | --- | --- |
| 200 bytes | 1.3-1.6 | 4.1 | 3.3-4.3 |
| 64 KB | 12-14 | 22 | 18-19 |

So a clone pays about 0.1 s of CPU per GB. In return the verification at first use, its repetition every
minute and the truncation check after each read are gone. A hole in a sparse cache file fails the same
check as damage. The table of a 32 GiB pack has 32 MiB, so a writer spills it to a second file.

## Mapped indexes

An access to a mapping is a memory load, and a checksum per record would tax every lookup. A mapped
page changes only if the kernel evicts it and reads it again, which happens mostly to idle
repositories. The first design verified the whole mapping before a use, unless it had done so recently.
Damage within that interval made an existing object absent, or gave it another object's offset.

| Option | Result |
| --- | --- |
| Copy or lock the index in memory | Not built: an index can exceed the worker's memory limit |
| Verify a page before each access | Not built: 4 KiB of checksum for a read of 24 bytes |
| Verify a page at its first access in a call | Not built: the page can be evicted and read again during the call |
| Record the pages that were read, and verify them before any result leaves (kept) | One bit test for each access, and one checksum for each page and call |

The set belongs to the process, so a short call may verify pages that a long one has read. An accessor records
a page just before it reads it. If another call verifies the page in between, only damage that arrives within
that instant, to a page that has just been referenced, would be missed.

A worker that finds damage exits. Values from the index may be in four caches, and the node already
repeats the calls of a dead worker. The node repairs in place, so a mapping could be damaged, read and
repaired between two checks. The worker therefore also compares the file's modification time.

## Scrub

The scrub uses `O_DIRECT`. A buffered read would check the page cache instead of the device, and would
evict pages that requests need. For the same reason it replaces a bad chunk without reading it again.
Its order is random, so it needs no stored cursor.

## The behavior in release 0.5

### Damaged files

A damaged database or 512 KiB chunk is replaced from another replica while the read waits (`gitfleet_blob_damaged_chunks_total`).
A database or pack that the file system refuses to remove, as with a damaged inode, is set aside under `repos/tmp` or `blobs/quarantine` and logged as an error.
Its bytes stay on that disk, even after a purge, until you run `fsck` and restart the node.
If the inode of a directory in `blobs` or `repos` is damaged, restart the node. It moves that directory under `damaged` and copies the files again. Remove `damaged` after `fsck`.

| Data | Verified |
|---|---|
| Packs | On every read and transfer. A file contains its id, which is compared with its name when it is opened. A file that a repair has copied is compared with a verified one, and one of an earlier release with its index. A replica compares each file's size with the catalog at start and every 5 minutes |
| Shared clone responses | Each time before a part is sent |
| Pack indexes | Whole when a worker opens one. Each page that a request has read is verified again before the response is sent |
| Temporary files | Before a result that depends on one is stored or sent. The node repeats the request, and answers 503 if the disk keeps failing. A rewritten pack's rebuilt objects are also compared with their ids |
| Databases | One every 1.2 s on each node and at most one a minute in each shard, from a random start, and before each update of their tables. A replica copies missing ones at start and every hour |
| All extents | By a scrub at 4 MiB/s, a minute after start and 6 hours after each pass (`gitfleet_blob_scrubbed_bytes_total`) |
