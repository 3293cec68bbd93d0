# A filter rule of only one clone changed a restored file

- **Found by** an independent model-run [check of the last fixes](../measurements/late-fixes-check.md#open-bugs).
- **Symptom:** With `*.key filter=cipher` only in the saving clone's `.git/info/attributes`, a restore wrote the ciphertext. With the rule only in the new clone, it decrypted plain text. Both exited with 0.
- **Cause:** The restore asked its own clone which files to smudge. An ignored `.gitattributes`, `core.attributesFile`, and a differing `eol` of a filtered file had the same effect.
- **Invariant:** A restore smudges exactly the files that had a filter in the saving clone, with that clone's conversion attributes. The new clone then cleans them in the same way.
- **Fix:** Format 3 records the attributes of each filtered file. Where the new clone's differ, the restore first appends a rule for that path to `.git/info/attributes`, and says so. A rule of only the new clone stays, and is not applied.
- **Wrong guess:** The first design smudged in a temporary Git directory with its own attributes, which changes nothing in the clone. That restores the plain text into a clone without the rule, whose next save uploads it. The lasting rule prevents that, and needs no second directory.
- **Cost:** One record for each filtered file outside LFS, and a new format version. An added rule outranks later changes of `.gitattributes` for that path. Saves of the versions 1 and 2 are restored as before.
- **Tests:** `TestRestore_filtersAFileAsTheCloneThatSavedDid` and `TestRestore_filtersASaveOfVersion2ByTheAttributesOfTheClone`.
