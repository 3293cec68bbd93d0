# A killed restore could not be repeated, and none worked without hard links

Found by independent model-run tests of the connectors and of public bug reports.

**Invariant:** after SIGKILL at any moment, the next command removes the restore's lock files, and none that existed before it.

A restore recognized its own `index.lock` as a hard link to its new index. That fails on exFAT, and missed the locks of its git processes:
that of the final `update-index --refresh` in 8 of 30 kills, and by the same cause those of refs and of the configuration.

Now the refresh works on the temporary index, and the lock is an empty file. Before taking it, the restore records the existing lock files.
A command that finds this record removes the other locks of refs, `config` and `shallow`, and an empty `index.lock`, once they have been
unchanged for a second. The checkout inherits the private `flock`, so a repetition waits for an orphan of the killed process.

Cost: a repetition within a second of the kill waits for the rest of that second.

Tests: `TestRestore_removesOnlyTheLocksOfAKilledRestore`, and the kills of `TestWorkspace_losesAndLeaksNothing`.
