# An extent repair outlived its file store

- **Found by** one failure of `TestIsComplete_isFalseOnceExtentIsFoundDamaged` under the race detector: `blobs/tmp` was not empty during the cleanup.
- **Cause:** `Close` canceled the background repairs but did not wait for them, so one could create its temporary file afterwards.
- **Fix:** `Close` waits for the repairs, and none starts after it.
- **Test:** `TestClose_waitsForRepairsAndStartsNoMore`.
