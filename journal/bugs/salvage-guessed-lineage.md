# A salvage reported success for a guessed lineage

**Found by** independent model-run tests and a design review. `salvage`, `verify` and `restore` exited with 0 for a fork whose `main` was its parent's later commit, for one that could not be cloned,
and for one that served an inherited secret which it had pruned. `delete --keep` removed salvages.

**Cause.** Only a catalog stores a lineage. A salvage substituted one with at most a warning, assumed that a later version of an ancestor is complete in itself, and kept no finding in the backup.
The check of refs ignored inherited refs and the targets of tags.

**Invariant.** Every lineage that no catalog has recorded for that version is damage. It is stored in the manifest, and all three commands report it and exit with 1. Whatever is readable is still saved and restored.

**Fix.**
- The three commands share `refVerifier`, which covers inherited refs and peeled ids. A salvage checks every layer of a guessed lineage. Both remember the result for each prefix of a lineage, so forks share the work.
- A fork that lacks an object or a whole ancestor is no longer omitted, because its other branches may exist nowhere else. [Omission was chosen](salvage-inferred-versions.md) when `verify` could not report it.
- The pushes after a lost pack were omitted too. They are now saved under another id, beside the last complete version, so that no layer key gets other content.
- A version without a record gets `require_lfs_objects` from its packs, and a warning about its other settings.
- `delete --keep` names salvages and keeps them.

Not done: taking the substituted ancestor with its own lineage. It would make one case clonable at once, but shows the fork still more that it never had. Deleting the named refs has the same effect.

**Tests.** `TestSalvage_takesTheAncestorsOfAForkFromTheStore`, `TestSalvage_namesAForkWhoseDatabaseIsAheadOfItsRecord`, `TestSalvage_savesWhatIsReadableOfAForkWithoutItsHistory`,
`TestSalvage_savesThePushesAfterALostPack` and `TestVerify_reportsBrokenInheritedRefsAndTagTargets`.

**Cost.** A restore reads the refs and indexes of each repository a second time. That was not measured.
