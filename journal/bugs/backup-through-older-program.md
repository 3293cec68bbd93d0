# A backup lost data in a program that was older than its writer

**Found by** independent model-run tests of the operator's tools. Forks that were restored during an upgrade could not be cloned or lost LFS objects, and the previous release's command dropped settings. All exited with 0.

**Cause.** A hand-kept list of features chose the manifest's version and the refusals of a restore, and any command could export.

**Fix.** The list is deleted. [The design](../design/backup-versions.md) has the invariant, the options and the cost. It overrules [an earlier decision](released-backup-command.md).

**Tests.** `TestBackup_isRestoredOnlyAtTheClusterVersionOfItsSourceOrAbove`, `TestBackup_commandOfAnEarlierReleaseIsRefused` and `TestRestore_needsTheClusterVersionAtTheEndOfTheBackup`.
