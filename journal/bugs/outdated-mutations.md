# Mutations of safety rules that no longer tested anything

**Found by** a run of `test/rules -mutations` on 375f48e. Of 534 mutations, 31 did not fail their test. CI does not run them, so nobody had noticed.

| Count | Cause | Change |
| --- | --- | --- |
| 26 | A fix had moved or rewritten the code, so the mutation no longer matched or compiled | 25 follow the code. One is gone: a catalog import now uses Pebble's `Ingest`, which has no option to omit the sync |
| 3 | The pattern matched code that the test does not depend on | They name the code that enforces the rule |
| 1 | `backup delete` checks its listing a second time, so ignoring the first error loses nothing | The mutation is gone |
| 1 | A batch over its quota was split in two places, `refuseOverQuota` and the write queue | The first is deleted |

None of them hid a bug in the product. Every changed mutation fails its test.
`TestMutations_matchTheSource` runs in CI, and fails when a pattern does not occur exactly once in its file.
