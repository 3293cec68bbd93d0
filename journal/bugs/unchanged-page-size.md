# A database with rows kept its pages of 2 KiB

- **Found by** a review of the [bound on dirty pages](dirty-checkpoint-pages.md), which read the header of a converted database. No release had the bug, and it lost no data.
- **Invariant:** A database that has the table `chunks` has pages of 16 KiB.
- **Cause:** The source of `VACUUM INTO` was opened with `immutable=1`. SQLite treats such a file like a database in memory, whose page size it does not change, and reports no error.
- **Fix:** That connection is only read-only. The readers take the page size from the header, so they read both kinds of file.
- **Test:** `TestCheckpoint_boundsItsDirtyBytes` now checks the header, and got 2,048 before the fix.

| CPU time of `BenchmarkCheckpoint_rowExtent` for the write, ms | 2 KiB | 16 KiB |
| --- | --- | --- |
| 1 MiB of rows | 9.6 | 3.5 |
| 64 MiB of rows | 270 | 79 |

Each number is from one run of three iterations. A fault test shared the cores, so the ratios are approximate.
