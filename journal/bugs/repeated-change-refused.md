# A repeated change was refused as undone

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of Git clients. The [check for reapplied commits](reapplied-commit.md) had introduced it.
- **Symptom:** A client appended an equal line three times, with one message and author time. The third landing was refused, although nothing had been reverted.
- **Cause:** The trial merge that looks for the first change in the parent conflicted, which counted as proof of a revert.
- **Fix:** After a conflict, the change counts as retained unless its files have since lost a line that it added, or gained one that it removed.
- **Test:** `TestLanding/duplicate`.
