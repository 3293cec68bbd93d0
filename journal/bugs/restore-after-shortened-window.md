# After `--restore-window` was shortened, a restore returned an earlier repository

- **Found by** a model-run reading of the code, and confirmed by an independent test.
- **Symptom:** A name was deleted with a window of an hour, and again with one of 5 s. After 5 s, a restore returned the first repository, whose token worked again.
- **Cause:** A restore takes the newest repository that has a window, and windows did not end in the order of the deletions.
- **Invariant:** Unless a client purges it, a deleted repository stays restorable for as long as an earlier holder of its name.
- **Fix:** From cluster version 6, `Expire` moves the end of such a window to just after that of the previous holder. That covers deletions from before the upgrade. With `--restore-window=0s`, a command says that it is no purge, and the same rule applies.
- **Rejected:** The report proposed to end the earlier windows, but no window may end early.
- **Tests:** `TestRestore_neverReturnsAnEarlierHolderAfterTheWindowOfALaterOne`, `TestUpgrade_withoutRestoreWindowRestoresAReusedNameInOrder`.
- **Cost:** One lookup for each window that ends. After a shortening, a reused name keeps its data for up to the old window.
