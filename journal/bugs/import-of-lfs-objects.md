# An import lost LFS objects, sent its token elsewhere, or left changes

- **Found by** three independent model-run tests: of the connectors, of Git LFS, and of upstream tools.
- **Symptoms:** With `lfs.standalonetransferagent`, an import succeeded without its objects. It sent objects and token to `--public-url`. It dropped the settings in
  `GIT_CONFIG_COUNT`. After a failure it kept the new repository, and a refused refresh stored objects and turned on `require_lfs_objects`.
- **Causes:** `git lfs push` did the upload, with three settings overridden, and nothing checked the result. It ran before any ref was compared. `if_unwritten` counted an upload as a write.
- **Invariants:** An import succeeds only if the server has confirmed each object after the push. The token goes only to the configured URLs. A refresh uploads only
  after the server has validated its push.
- **Fix:**
  - The command uploads the files itself, eight at a time, and ignores the addresses in responses. It lists the missing objects before and after the push.
  - A refresh with missing objects first sends a trial: the same atomic push, plus two tags whose names conflict. The server finds that after it has
    checked the pack and the other refs. An upload batch of the total size then checks the quota.
  - From cluster version 6, `if_unwritten` deletes a repository whose effects have no ref event.
- **Rejected:** Overriding one more setting leaves `url.insteadOf`, custom transfers and the next release's settings. `git push --dry-run` sees neither
  `deny_force_push` nor refused objects. A push option for a dry run would be a new feature, which release 0.5 lacks.
- **Cost:** Such a refresh sends its new Git objects twice, and appears as one rejected push. The upload shows no progress and does not resume within an object. Not measured.
- **Remaining:** If another push or a failure intervenes after the trial, the objects stay like those of any rejected push.
- **Wrong guess:** The first trial created a branch at a tree. The server rejects that before it looks for conflicting names, which a renamed branch can cause.
- **Tests:** `TestImport_sendsLFSObjectsOnlyToItsOwnURL`, `TestImport_failureAfterAnLFSUploadDeletesTheRepository`, `TestImport_refusedRefreshStoresNoLFSObject`,
  `TestImport_refreshWithANarrowTokenAddsMissingLFSObjects`, `TestScenario_ifUnwrittenIgnoresLFSUploadsFromVersion6`.
