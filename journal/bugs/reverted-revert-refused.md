# A merge after the revert of a revert was refused

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. Commit a8a9bf4d had introduced it.
- **Symptom:** An author reverted the revert of a replayed commit and merged its corrected branch. The landing was refused as a reapplication.
- **Cause:** The [check of merged originals](merged-original.md) read only the tip and the descendants of the original.
- **Fix:** It accepts a merge whose other parent is new, descends from the copy and has the change.
- **Test:** `TestLanding/restored`.
