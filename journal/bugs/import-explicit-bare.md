# An import from a URL failed with `safe.bareRepository=explicit`

- **Found by** an independent model-run test of the command line.
- **Symptom:** After the download, git refused the temporary clone with "cannot use bare repository".
- **Cause:** The import selected that clone only by the working directory.
- **Fix:** It sets `GIT_DIR` for its own clone. The setting still applies to a directory that the user names.
- **Test:** `TestImportNamesItsBareCloneExplicitly`.
