# A lost page of a table broke every later clone

An independent model-run test cleared one page of a worker's temporary file, without an error from the kernel, during clones of about 240,000 objects.
In 3 of the first 8 runs, the response was a complete pack that lacked objects. The result was cached as a derived pack, so the repeated clone failed as well.
The page belonged to the table of written entries, whose zeroed keys selected another object. [Checksums of blocks](lost-temporary-pages.md) cannot cover a table that is modified in place.

## Invariant

A result leaves a worker only if each checked array still has the sum of the values that were stored in it.

| Option | Result |
|---|---|
| A check of its own for each table | Each needs an argument about what zeros mean in that table, and finds nothing else |
| Keep the tables on the heap | They grow with the repository, beyond the 128 MB of a worker |
| **One sum for each array, in memory** | Chosen. A store adds the new value and subtracts the one that it finds, so a lost value is detected even if it is overwritten later. Sorting keeps the sum |

A store costs one more load and addition, and an array in a file one more pass when it is released. That was not measured.
The sum covers all tables of a fetch, and the lookup rows, commit links, delta lists and tree heights of an index. The rows of a derived pack are now an ordinary read-only buffer.
With the fix, the same 8 runs all succeeded, 6 of them with a cleared page.

## The remaining tables

The ids, entries and commits of a new index, the stack of its generations, the edges of the depth check and the table of a merge had no sum at first.
Two scans looked for records of zeros instead, and missed a flipped bit. Now no unchecked writable mapping exists: `MapWritable` adds up its content as 64-bit words
before it verifies the block checksums, and `Overwrite` adjusts that sum. Both scans are deleted. `TestBuffer_MapWritable_detectsALaterSilentChange` failed before.

A buffer in memory, which is every buffer of a small push, has no sum and pays one branch for each write. A sum misses two changes that cancel, such as swapped pages.
