# A lost compare-and-swap lacked `current_tip`

- **Found by** an independent model-run test of request histories.
- **Symptom:** During deletions and restores, 69 of 2,284 conflicts had no `current_tip`, which otherwise means that the ref is absent.
- **Cause:** `newLostRaceError` discarded the error of its read of the ref. It also compared a name that is not UTF-8 with its JSON form.
- **Fix:** The request gets the error of the read, and such a name is compared by `name_base64`. 0 of 1,976 conflicts then lacked the field.
- **Tests:** `TestLostRace_reportsTheFailedReadOfTheCurrentTip` and `TestLostRace_hasTheCurrentTipOfExactlyThatRef`.
