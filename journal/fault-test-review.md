# Review of the changes to the fault tests since 5c1499f

A model that wrote none of the changes read them, up to e507a6f. None makes a test accept a broken promise.

## Changed lines

| Change | Judgment |
| --- | --- |
| `requireNoFailures` no longer excuses a repeated swap | Stricter |
| A 401, also from git, is recorded as a refused token | Stricter. Git's `Authentication failed` without the server's body still counts as a broken connection |
| A fault that is not injected fails if `CI` is set | Stricter. All four sites use `reportMissingFault`. An `strace` that exits with 0 had attached |
| Restore windows are checked again after `low-disk-space` | Stricter. The added wait follows the end of the fault |
| The checker excuses a broken fork whose error names a dropped version | A correction, because housekeeping writes versions without a request. The fork must have run during the rollback, and the version must be its parent's and above the one read before. Two new cases of the checker's test hold those bounds |
| `TestLostShardIsRecreated` removes nodes concurrently, with `accept_data_loss` | The new documented procedure. The later assertions are unchanged |
| `trust-stale-disk.patch` | The same planted bug, on moved lines |
| A logged integrity failure fails every cluster test | Stricter |
| The simulation answers `CanDial`, and passes an epoch to `Recreate` | Interface changes. No seed, limit or invariant has changed |
| The tests of a hung database, of namespace cursors and of keyed recoveries are no longer expected failures | Stricter. The first now waits a minute for the read, which it used to give 5 s and allow to fail |

## Tests that had been loosened

| Commit | Tested again by |
| --- | --- |
| 0e8b0e1 | `requireNoFailures` |
| d757fc2 | Not in CI. The harness has `-repositories`, and [seed 7211 was rerun](test-results.md) with about 730 repositories. On 01b5c6a, seed 7220 passed every check with `-repositories 2000` and the kinds `kill-owner`, `empty-disk`, `replace-node`, `kill-during-repair`, `corrupt-databases` and `kill-all` |
| 214eb8b | `TestCheckpoint_interruptedBeforeItsCatalogWriteSurvivesDamagedDatabases` |
| 7dac06c | `TestInit_requestsSucceedWhileLeadershipsMove` |
| 78c6892 | `fillDisk`, which is in the short schedule |
| 4f348cc, 16a9a7a | `TestForceRecover_fromAKilledOwnerKeepsAPrefixOfThePushes` |
| 1a37877 | `TestUpgrade_afterCleanStopAndAfterCrash`, for 679e562 |
