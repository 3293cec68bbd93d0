# The verification of old extent files discarded the last copy of a pack

**Invariant:** the verification changes only the file of the extent that it verifies, and keeps the content that it replaces while an unverified file has that size.

The first [design](../design/verifying-old-extent-files.md) exchanged two files if it found the right content under another name, and overwrote the wrong file if a replica had the right one. That lost content in three ways:

- If repairs had spread one half of a swap, the only copy of that extent was the wrong file of the other extent. Replacing that file from a replica deleted it.
- 06eae7c writes the id of its name into each copy. After an exchange, the second file had another extent's id, so the node took it for damaged and copied the wrong content over it.
  With a swap on all three nodes, a pack was lost on all of them whenever the nodes took the two files in the same order.
- Two extents can have equal content. An exchange with such a twin moved the damage into a good file.

Now a node copies the chosen content, and first links the file that it replaces into `blobs/displaced`. Those files are candidates too. They are removed once no unverified file of the node has their size.

| Rejected | Why |
|---|---|
| Exchange, and then rewrite the id of the second file | A crash between the two steps leaves a file that looks damaged. It does not help the twin |
| Verify all files of one size together | One undecidable file would hold back the repair of the others |

## Marking an index ended workers

Under load, the rise to version 5 ended 10 workers within 2 s. Marking a file changes one byte in place, and a worker exits if an index that it has mapped has a new modification time.
An index is now rewritten and renamed. Rewriting packs too would have removed a branch, but it writes all data again, and open files would hold the space of both copies for minutes.
Restoring the modification time leaves a window, and could hide a repair.

## Tests

`TestAccept_*` in `filestore`, and `TestMigration_repairsSwappedFilesThatThePreviousReleaseIdentifiedOnEveryNode` and `TestMigration_endsNoWorkerThatHasMappedAnIndex` in `test/upgrade`.
