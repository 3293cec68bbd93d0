# The limit of a namespace's records refused restores, prunes and its deletion

Found by an independent model-run test of the [record limits](../design/record-limits.md), which had caused it. The limit is 16 MiB on a disk with less than
1 GiB free, so every busy namespace has reached it there.

- Settings, restores and collections shared one allowance of 4 KiB. After 20 changes of its labels, a repository could be deleted, but its restore got 429
  for longer than its window. So did the prune that would have freed space. Each kind now has its own allowance.
- The command line and the clients send an idempotency key, and the plan of a namespace deletion is a record. So that got 429 too. At the limit, such
  records are now charged to a separate account of 16 MiB.

**Invariant:** no other kind of request uses the allowance of one that saves or frees data.

Cost: a repository can exceed the limit by 12 KiB instead of 4.

Test: `TestRecords_ofANamespaceLeaveALowDiskToOthers`.
