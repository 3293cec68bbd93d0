# A reverted deletion landed again after a rename

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. Commit a8a9bf4d had introduced it.
- **Symptom:** A deletion of lines was replayed and reverted. Its file got `merge=union` and a new name. After `git pull --rebase` the deletion landed again.
- **Cause:** The [comparison of lines](repeated-change-refused.md) read only the former path, where the restored lines were absent.
- **Fix:** A change no longer counts as retained if one of its files has since been removed or emptied.
- **Test:** `TestLanding/renamed`.
