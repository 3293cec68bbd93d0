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

## Changes after e507a6f

A second model that wrote none of them read these, up to 310d94d0. Since e507a6f, `test/operations/shutdown_test.go` is the only fault test of 5c1499f that has lost a line.

| Change | Judgment |
| --- | --- |
| The resumed clone requests `include-tag`, and a tag is pushed meanwhile | Stricter |
| `TestMerges/pins` removes the diverged fork's copy before the parent's prune | As strict. With the fast-forward check removed from the condition for sharing, the test fails and names that fork |
| `test/backup/revocations_test.go` signs its three tokens without a cluster hash | As strict. The same assertions now cover the tokens of earlier releases, and a new one covers a bound token |
| `drawClaims` gives a namespace token no repository id | Those bytes now hold the cluster hash, but no test edited a token that has one. `TestAuthority_Verify_rejectsEditedToken` now does |
| d4d1f7f6: the landing model permits a refusal only for a merge of an original with its copy | Stricter |
| a37462a2: the allocation is measured around `loadLayer` | Stricter, with the same limit |
| f55d9cca: a hung database must make its owner faulty | Stricter |
| d206cb5f: the tests of the first detection of extent faults | They went with [that fix](../bugs/unwritable-extent-directory.md#the-reverted-fix). The push through another node is asserted again, and so is the quorum after a second failure. Readiness is not, because the node now stays ready |
| 33112d69: plain TCP listeners, and an extent that is damaged after its installation | Only the set-up differs |
| The blocked log's pipe is opened for reading only | As strict. The test has the same 200 records, and three more cases |
| `TestForceRecover_returningMajorityLearnsOfItFromANodeWithoutAReplica` allows a leader of the dropped history | Weaker, because [its fix was undone](../bugs/epoch-record-admits-stale-disk.md). 5c1499f did not have the test. It still requires the recovered push, and the README lists the bug |
| The script for a compaction during a parent's purge sets `--unreachable-retention=0s` | The same assertions, but no longer with default settings |
| The script for a lagging cluster version accepts versions above 3 | As strict: an upgrade from 679e562 now ends at version 4 |

## Known issues

Each line of the README's known issues has an expected failure, and each expected failure has a line. Four clauses had none, and now do: dropped nodes with their own placement leader,
a snapshot source with under 1 GiB free, an admitted file that is restored after 30,000 commits, and kept tags in a fork that has copied its ancestors.

These variants have only the test of their line's main case: audit records on a disk that is full, hung or loses power; JGit's resent push; an append-only `blobs` directory;
a text above 128 MiB; and the landing time with 400,000 commits.
