# A merge or revert refused an admitted object

- **Found by** an independent model-run test of the command line.
- **Symptom:** A fork could not merge a small commit of its parent that had an admitted `.gitattributes`. A push that restored such a file after its deletion was refused too.
- **Cause:** No record of an admission is stored. A small merge copies its objects, and the copy is validated again. A push exempted a stored blob only if a parent of its commits has it.
- **Fix:** If the copy fails a check that an admission waives, the fork shares its parent's layers, as for a large merge. A push also exempts a blob that an older ancestor has as the same control file. That permits nothing new, since a merge with that ancestor as its parent was exempt already.
- **Cost:** A push that names a stored blob as an invalid control file searches up to 30,000 trees and commits, and 64 MiB, of older history before it is refused.
- **Open:** Merges that cannot share, and a restoring push beyond that search. Exempting every stored blob would let any token store a harmful `.gitmodules` under another name and rename it. Exempting every merged object would let a repository token admit objects of another repository. Both cases need a stored record of admissions.
- **Tests:** `TestIndexPack_restoresOnlyAControlFileThatAnAncestorHasAdmitted`, and `TestAdmittedObjectNeedsNoSecondAdmission`, with an expected failure for the merge. `TestIndexPack_restoresAnAdmittedControlFileAfterManyCommits` has that for the push.
