# An edited, reverted insertion lands again

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** An inserted line is landed and reverted. Its author edits it, deletes the next line, pulls with `--no-rebase`, and lands it again.
- **Cause, from the code:** `hasAppliedHunk` compares numbers of lines, so the deleted line cancels the inserted one. That comparison replaced one that refused the documented remedy.
- **Open:** No further fix has been tried. `TestLandingTrialMerge/insertion` is the expected failure.
