# A failed writeback of a temporary file corrupted all replicas

Found by a model-run test on Linux 6.1 with a thin pool that was full for half a second. A collection rebuilt a file of 150 MB in a temporary
file. The kernel failed to write some pages, marked them clean, evicted them and then read zeros. `git/spill` ignored the result of
`sync_file_range`, because of the wrong guess that "a write error resurfaces when the page is next used". The repack stored the zeros under the
old id, and the replicas copied the pack. `raw` answered 200 with zeros. Linux 7.3 raises SIGBUS instead, so only an injected error shows it there.

## Invariant

No result leaves a worker or a gateway if a temporary file that it may depend on has lost a byte. A repack stores a rebuilt object only if it has its id.

Temporary files hold rebuilt objects (repacks, chain cuts, flattening, new deltas, derived packs, merges, `raw`, `diff`, `search`, `archive`), the tables
of indexing, merging and fetching, the gateway's buffered requests and responses, and the block table of a large extent. The worker's caches keep values from them.

## Options

| Option | Result |
|---|---|
| Hash each object that is read | It covers neither the tables nor the gateway's buffers, nor a reader that stops early, such as a search. It detects damage only after the wrong bytes were sent |
| Return the kernel's error from each buffer | A mapping is read without a result, so each of about 25 users would need a check after its last read, and would have to undo what it had cached |
| Only the kernel's error, for the whole process | One check, but it misses a loss that the kernel does not report |
| **Checksums in every temporary file, the kernel's error, and one check before each result** | Chosen |

- `support/tempfile` keeps a CRC-32C for each 32 KiB in memory, and is the only way to create such a file. A read returns no unverified byte.
- `git/spill` verifies a mapped file when it is released. Tables that are modified in place are verified when they are mapped, and after that
  by the kernel's error. For a device that reports nothing, a repack also counts the rows of its table, and a new index is checked for records that are zeros.
  All tables have since got [a sum of their values](lost-table-pages.md).
- Damage belongs to the process. `Host.VerifyReads` already preceded every result, for mapped indexes. It ends the worker, which discards
  the caches, and the node repeats the call. So a brief fault costs a repetition, a lasting one gives 503, and no caller can report it as an invalid pack.
- A repack also hashes what it rebuilds, because that replaces the only other form of the object. This covers a wrong cache entry or a bug too.

## Cost

One node on 4 shared cores, a file of 150 MB stored as a delta, three alternating runs. CPU time of node and workers in ms:

| Operation | Before | After |
|---|---|---|
| Push | 790, 670, 810 | 740, 760, 850 |
| `raw` | 680, 800, 780 | 730, 780, 830 |
| Collection that rebuilds the file | 460, 410, 530 | 710, 680, 690 |

The file is very compressible, so the hash is a large part of the collection. A call without a temporary file pays one mutex.

## Other ignored errors

Every `_ =` and every finding of `errcheck` without exclusions was read. The gateway's buffers and the block table had the same fault, and now use `tempfile`.
The rest close files that were only read or already synced, remove files that a later pass removes, give advice to the kernel, or write to clients.
The chunk cache ignores a writeback error, but verifies each read.

`wal.Open` took a successful sync of replayed bytes as proof that they were durable. After a failed sync they are clean pages, which no sync writes.
It now writes the last batch of each segment again. Earlier batches were durable before the next one was written.

A database's page map has a smaller form of this, found by reading. If the sync of its header fails in a checkpoint without new effects, a later append does not write
that header again. The file can then fall behind the catalog, which is detected and repaired from another replica.
