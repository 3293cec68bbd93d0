# An archive revealed a hidden LFS pointer

- **Found by** an independent model-run test of tokens.
- **Symptom:** In a restricted fork, a submodule entry had the id of a hidden pointer blob. `archive?lfs=true` answered 404 and quoted the blob's `oid`.
- **Cause:** `checkLFSObjects` and `measureArchive` looked up every entry's id. Only the links of a visible tree are visible, and a submodule is no link.
- **Invariant:** A content handler looks up the id of a tree entry only if its mode says that it is a tree or a blob. The other lookups of the package already did so.
- **Fix:** Both test the mode. It costs nothing.
- **Test:** `TestLFS_archiveDoesNotReadTheHiddenPointerThatASubmoduleNames`.
