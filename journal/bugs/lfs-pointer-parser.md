# The server took other files for LFS pointers than git-lfs does

- **Found by** an independent model-run test of Git LFS.
- **Symptom:** A text with two pointers could not be pushed. `raw?lfs=true` returned an object for unsorted keys, and the pointer for size 0.
- **Cause:** `ParsePointer` accepted keys in any order and number.
- **Invariant:** What a client can see follows git-lfs. What keeps an object stored is a superset of that, and never shrinks between releases.
- **Fix:** `DecodePointer` follows git-lfs, for `raw`, `archive`, the check of pushes and imports. The old parser stays as `ParseLink`, for collections and restricted forks.
- **Wrong guess:** One strict parser. A collection would then remove objects that release 0.5 served, and cached reachable sets would differ between releases.
- **Tests:** `TestDecodePointer_agreesWithGitLFS` compares with `git lfs pointer --check`. `TestLFS_rawAndTheSettingTreatPointersAsGitLFSDoes`.
