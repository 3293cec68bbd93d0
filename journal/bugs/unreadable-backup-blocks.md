# One unreadable block stopped a whole restore

- **Found by** an independent model-run test of backups.
- **Symptom:** A flipped byte in a table page gave 0 of 3,000 repositories. An I/O error in one bundle stopped `create`, `delete`, `verify` and `restore`.
- **Cause:** The scan of a table ended at its first damaged page, and EIO did not count as damage.
- **Fix:** EIO is damage. `verify` and `restore` report a damaged page and continue.
- **What failed:** The first fix still stopped at a deleted ancestor whose name was on the damaged page.
- **Tests:** `TestRestore_continuesAfterAnUnavailableOrUnnamedAncestor`, `TestRestore_continuesAfterAnUnreadableTablePage`.
- **Cost:** They read each table page with its own request.
