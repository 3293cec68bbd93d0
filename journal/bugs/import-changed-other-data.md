# An import changed or deleted data that it had not created

**Found by:** An independent model-run test of the command line and the Go client.

**Symptom:** A failed import deleted the repository that a concurrent one had filled. A refresh moved the default branch to the source's
detached HEAD. A refresh reported failure after changing refs. With `push.negotiate` an import hung.

**Cause:** The cleanup was unconditional. The existing default branch was passed as if it were the flag. Errors after the push looked like
its rejection. Git's negotiation waited for a second advertisement.

**Fix:** The cleanup keeps a repository with a ref. [The server decides that](failed-import-cleanup.md) when the deletion commits.
Only the flag maps a detached HEAD. A later error says what was changed. The
push disables negotiation.

**Test:** `test/backup/import_test.go`.

**Cost:** None.
