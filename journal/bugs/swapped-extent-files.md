# A node served and spread a pack file that had the name of another

Its open part is superseded by [the verification of old extent files](../design/verifying-old-extent-files.md).

- **Found by** an independent model-run review, by reading. A script then swapped the packs of two namespaces on one stopped node.
- **Symptom:** With equal sizes, a fetch through that node received the other namespace's objects, which git then refused. A replaced node copied the wrong file, so two of three replicas had it.
  With different sizes, another node cached and served the wrong bytes, and the replaced node still lacked the file after 38 s.
- **Cause:** The checksums cover only the content. A node sent chunks without comparing the requested size, and a copy failed at its first source of a wrong size.
- **Fix:** From cluster version 4, `Install` appends the extent id. A file with another id counts as damaged and is replaced. At any version, a node refuses a chunk request for another size.
  An extended attribute would have needed no new format, but ordinary copies of a data directory drop it.
- **Tests:** `TestSwappedExtentFiles_areReplacedInsteadOfServed` and `TestPull_skipsTheFileOfAnotherExtent`.
- **Cost:** Format version 2, which has 28 more bytes, and one more open and write for each installed file.
- **Files of another size stayed:** An independent model-run test swapped 12 packs of 5c1499f with different sizes. They were refused but never replaced, and the replica counted as complete. The extent scan and the replay of the log
  now compare each file's size with the catalog and replace it, for one `stat` of each extent every 5 minutes. All 12 were then right 10 s after the start (`TestScanExtents_findsAFileOfAnotherSize`, `TestVerifySize_replacesAFileOfAnotherSize`).
- **Open:** A file that was stored earlier has no id, so a swap of two with equal sizes is not detected; the second test has the expected failure. Adding the id later would only confirm the current name, and the catalog has no checksum to compare.
