# Saves kept old content, failed on one file, or could not be restored

Found by independent model-run tests of the connectors, of Git LFS and of public bug reports, and by a review of earlier journal entries.

**Invariant:** a save that succeeds can be restored, and names everything that it omitted.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| A write in the second in which a long save hashed the file | All later saves had the old content | Git trusts entries that are older than their index, in whole seconds | The scan works on a copy of the cache, dates it at its own start and renames it. The cache has a new name, so no old one is trusted |
| A write while git hashes the file | A torn file, silently | No check | The scan compares size and time before and after, repeats up to four times, and then names the file |
| An empty directory `.GIT` | No restore | The reader was stricter than the writer | It is an omission, also in old saves. A save parses its own manifest and details before the push |
| An unreadable file | No save | `git update-index` fails | It is an omission. If it is tracked, the save has the version of the index |
| `lfs.storage`, or a conflict in an LFS file | Objects were missing, silently | We guessed where git-lfs stores objects, and listed the commits ourselves | One `git lfs push` of the whole save |
| An inherited LFS file | It was uploaded as a blob, beyond the quota | LFS was exempt from the clean filters | The exemption is gone. It returns only for a save whose upload fails |
| An untracked LFS pointer | No save | `origin` rejects a blob that points to a missing object | The details hold its bytes, so nothing is omitted |
| A file of git-crypt | Its plain text stayed in `.git/objects` | The scan hashed every file | The scan skips filtered files |
| A new file whose filter is not configured | It was uploaded unencrypted | As `git add` does | It is an omission until `git add`, unless the index or the previous save has that content |
| `core.fileMode=false`, `GIT_TRACE` | Every file was modified; traces became omissions | We overrode the setting, and took all of stderr | Git decides the modes of tracked files; omissions come from comparing the index with the request |

A file that a program writes in several steps can still be saved between two of them: nothing tells a reader that it is incomplete. What a
clean filter strips or stores elsewhere is still only named, since storing it would upload the plain text of every encrypting filter.

Withholding files without their filter has a price: in a repository whose attributes name `nbstripout`, a clone without that filter saves a
notebook only once it is staged. A list of filter names that encrypt would be unsafe for every other name, and a leak cannot be undone.

Tests: `files_test.go` and `invariants_test.go` in `internal/workspace`, and `TestWorkspace_savesBesideInheritedLFSFilesAndForeignPointers`.

Wrong guess: that a restore should smudge every LFS file. That downloads what the saving clone had skipped, and fails for good on a missing
object. The details now name the files that were pointers.

Two more came from reading the first fix. It took every file that git does not list for ignored, but with `core.ignoreCase` or
`core.precomposeUnicode` git lists a file under another spelling, and matches its attributes in any case. And it repeated only the scan after git crashed on a changing file, not the
conversion for the patch.
