# One advertisement was recorded twice, and admitted a copy

- **Found by** an independent model-run test of client histories.
- **Symptom:** A push was undone, and all later pushes of its token finished. A follower had paused during one of their advertisements. A proxy's copy of the first push was then applied.
- **Cause:** The gateway repeats a read after a late [term report](term-reports.md), and also if it lacks a [ref run](ref-runs.md). The owner records an advertisement for each call, and the copy consumed the spare one.
- **Fix:** A forwarded push advertisement uses neither a term report nor cached runs.
- **Cost:** A ReadIndex round for each, and the whole ref list moves between the nodes. Not measured.
- **Open:** A call that is repeated after a failover or a broken link can still leave a spare advertisement, which acts like a dry run in the [undecidable case](resent-push-applied-twice.md#what-cannot-be-decided). An advertisement id that the gateway chooses would remove it, and was not built.
- **Test:** `TestAdvertise_callsTheOwnerOnceForAForwardedPush`.
