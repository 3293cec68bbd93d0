# A merge or revert refused an admitted object

- **Found by** an independent model-run test of the command line.
- **Symptom:** A fork could not merge a small commit of its parent that had an admitted `.gitattributes`. A push that restored such a file after its deletion was refused too.
- **Cause:** No record of an admission is stored. A small merge copies its objects, and the copy is validated again. A push exempts a stored blob only if a parent of its commits has it.
- **Fix:** If the copy fails a check that an admission waives, the fork shares its parent's layers, as for a large merge.
- **Open:** Merges that cannot share, and the restoring push. Exempting every stored blob would let any token store a harmful `.gitmodules` under another name and rename it. Exempting every merged object would let a repository token admit objects of another repository. Both cases need a stored record of admissions.
- **Test:** `TestAdmittedObjectNeedsNoSecondAdmission`, with two expected failures.
