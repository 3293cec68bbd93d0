# A node that could not store extents gave its shards to a full disk

- **Found by** an independent model-run test of the [handover after a failure of `blobs/`](unwritable-extent-directory.md).
- **Symptom:** With one peer down and 300 MiB free on the other, all small pushes and creations got 429. Before that change only large pushes failed.
- **Cause:** The node counted as having no space, so any voter with 128 MiB could take over, although a leader refuses all writes under 512 MiB.
- **Fix:** It counts as having at most 640 MiB. With the hysteresis, it takes over from a leader that has 512 MiB or less, and yields to a voter with 768 MiB, or to the preferred leader with 640 MiB.
  In the same case, 12 of 12 small pushes and 4 of 4 creations succeeded.
- **Test:** `TestService_prefersAFailingExtentStoreToADiskThatRefusesWrites`.
